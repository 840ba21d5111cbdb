// Brokers that hang, and slow links, on scripted brokers.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createConnection, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Metadata, Server, ServerCredentials, status } from "@grpc/grpc-js";
import { Client } from "keel-client";
import { Admin, Keel } from "../dist/methods.js";

const [SERVING, NOT_SERVING] = [Buffer.from([8, 1]), Buffer.from([8, 2])];
const asIs = (bytes) => bytes;
const CHECK = { path: "/grpc.health.v1.Health/Check", requestDeserialize: asIs, responseSerialize: asIs };

const hang = () => new Promise(() => {});
const failure = (code, outcome) => {
  const metadata = Metadata.fromHttp2Headers({ "keel-code": code, "keel-outcome": outcome });
  return Promise.reject({ code: status.ABORTED, metadata });
};
const store = ({ records }) => ({ ids: records.map(() => "id") });
const oneRecord = () => ({ records: [{}], cursor: "after" });
const membership = () => ({ member: {}, token: {} });
const HEALTHY = {
  Check: () => SERVING,
  DescribeTopic: () => ({ id: "1" }),
  Produce: store,
  Read: oneRecord,
  Consume: oneRecord,
  Join: membership,
  Heartbeat: membership,
  Leave: () => ({}),
};

/** Each broker answers a request by the function that has its method's name, over its `link`. */
async function connect(context, timeoutMs, ...brokers) {
  const servers = brokers.map(() => new Server());
  const addresses = [];
  for (const [i, server] of servers.entries()) {
    const { link = (port) => port, ...methods } = brokers[i];
    for (const [name, answer] of Object.entries({ ...HEALTHY, ...methods })) {
      const { path, responseSerialize, requestDeserialize } = Keel[name] ?? Admin[name] ?? CHECK;
      const serve = async (call) => {
        try {
          for await (const request of call.iterator({ destroyOnReturn: false })) {
            call.write(await answer(request));
          }
          call.end();
        } catch (error) {
          call.emit("error", error);
        }
      };
      server.register(path, serve, responseSerialize, requestDeserialize, "bidi");
    }
    const port = await new Promise((bound) =>
      server.bindAsync("127.0.0.1:0", ServerCredentials.createInsecure(), (_, port) => bound(port)),
    );
    addresses.push(`127.0.0.1:${await link(port)}`);
  }
  const client = new Client(addresses.join(), { timeoutMs });
  context.after(() => client.close().finally(() => servers.forEach((s) => s.forceShutdown())));
  return client;
}

const ROLES = {
  producer: (client) => client.producer("t").send("k", "v"),
  reader: async (client) => (await client.read("t").next()).value[0],
  member: async (client) => (await (await client.consumer("g", ["t"])).poll())[0],
};

for (const [fault, check] of Object.entries({ frozen: hang, "cut off": () => NOT_SERVING })) {
  for (const [role, firstRecord] of Object.entries(ROLES)) {
    test(`a ${role} leaves a broker that is ${fault}`, async (context) => {
      // The fault strikes whichever broker the client has picked.
      let struck;
      const broker = (id) => {
        const unlessStruck = (answer) => (request) => ((struck ??= id) === id ? hang() : answer(request));
        return {
          Check: () => (struck === id ? check() : SERVING),
          Produce: unlessStruck(store),
          Read: unlessStruck(oneRecord),
          Consume: unlessStruck(oneRecord),
        };
      };

      assert.ok(await firstRecord(await connect(context, 9000, broker("a"), broker("b"))));
    });
  }
}

// A machine that is suspended stops the monotonic clock.
for (const [fault, source] of Object.entries({ frozen: performance, suspended: Date })) {
  test(`a member hands out nothing that came after its session was lost, while ${fault}`, async (context) => {
    let [joins, frozenMs] = [0, 0];
    const clock = source.now.bind(source);
    context.mock.method(source, "now", () => clock() + frozenMs);
    const metadata = Metadata.fromHttp2Headers({ "keel-code": "UNKNOWN_MEMBER", "keel-outcome": "refused" });
    const client = await connect(context, 60_000, {
      Join: () => membership(joins++),
      Heartbeat: () => (joins === 1 ? Promise.reject({ code: status.NOT_FOUND, metadata }) : membership()),
      Consume() {
        frozenMs = 11_000;
        return { records: [{ id: `${joins}` }] };
      },
    });

    const [record] = await (await client.consumer("g", ["t"])).poll();

    assert.equal(record.id, "2");
  });
}

test("a commit is not false if an earlier one may have covered some of its records", async (context) => {
  let [polls, answer] = [0, ["UNAVAILABLE", "unknown"]];
  const client = await connect(context, 1000, {
    Consume: () => ({ records: [{}], cursor: `${++polls}` }),
    Commit: () => failure(...answer),
  });
  const consumer = await client.consumer("g", ["t"]);
  await consumer.poll();
  await assert.rejects(consumer.commit());
  await consumer.poll();
  answer = ["NOT_OWNER", "refused"];

  await assert.rejects(consumer.commit(), { code: "NOT_OWNER", outcome: "unknown" });
});

const tooSlow = () => sleep(2500).then(() => Promise.reject({ code: status.CANCELLED }));

test("a backlog is sent in smaller requests, under the same numbers", async (context) => {
  const stored = [];
  const client = await connect(context, 20_000, {
    Produce(request) {
      if (request.records.length > 12) {
        return tooSlow();
      }
      request.records.forEach(({ key }, i) => (stored[request.sequence + i] = Number(`${key}`)));
      return store(request);
    },
  });
  const producer = client.producer("t");
  const numbers = [...Array(30).keys()];

  await Promise.all(numbers.map((number) => producer.send(`${number}`, Buffer.alloc(100_000))));

  assert.deepEqual(stored, numbers);
});

test("a record may hold up the pings on its connection", async (context) => {
  // A connection stands still for 6 s once it has carried a part of the record.
  const relay = (port) => (near) => {
    const far = createConnection(port, "127.0.0.1");
    let carried = 0;
    const holdUp = async function* (chunks) {
      for await (const chunk of chunks) {
        if (carried < 10_000 && (carried += chunk.length) >= 10_000) {
          await sleep(6000);
        }
        yield chunk;
      }
    };
    pipeline(near, holdUp, far, () => near.destroy());
    far.on("error", () => {}).pipe(near);
  };
  const link = async (port) => {
    const server = createServer(relay(port)).listen(0, "127.0.0.1").unref();
    await once(server, "listening");
    return server.address().port;
  };
  const client = await connect(context, 30_000, { link });

  assert.ok(await client.producer("t").send("k", Buffer.alloc(400_000)));
});

test("a record that is too large has no other stored twice", async (context) => {
  const stored = new Map();
  let requests = 0;
  const client = await connect(context, 60_000, {
    // The first request never arrives, and the answer to the second is lost.
    Produce(request) {
      const keys = request.records.map(({ key }) => Number(`${key}`));
      if (++requests > 1) {
        if (keys.includes(17)) {
          return failure("TOO_LARGE", "refused");
        }
        keys.forEach((key, i) => stored.set(request.sequence + i, key));
      }
      return requests <= 2 ? tooSlow() : store(request);
    },
  });
  const producer = client.producer("t");
  const numbers = [...Array(30).keys()];

  const sends = await Promise.allSettled(numbers.map((n) => producer.send(`${n}`, Buffer.alloc(50_000))));

  assert.deepEqual(numbers.filter((n) => sends[n].reason), [17]);
  assert.deepEqual([...stored.values()], numbers.toSpliced(17, 1));
});

test("an outage costs a batch one timeout, however small its requests are", async (context) => {
  let requests = 0;
  const producer = (await connect(context, 0, { Produce: () => tooSlow(requests++) })).producer("t");

  for (let batches = 1; batches <= 2; batches++) {
    const sends = Array.from({ length: 20 }, () => producer.send("k", Buffer.alloc(100_000)));
    await Promise.all(sends.map((send) => assert.rejects(send, { code: "UNAVAILABLE" })));
    assert.ok(requests <= batches, `${requests} requests`);
  }
});

test("only a record that was never stored follows a topic that was made again", async (context) => {
  const stored = [];
  let id = 1;
  const client = await connect(context, 20_000, {
    DescribeTopic: () => ({ id: `${id}` }),
    Produce(request) {
      if (request.topicId && request.topicId !== `${id}`) {
        return failure("CONFLICT", "refused");
      }
      stored.push(`${request.records[0].value} in ${id++}`);
      return id === 3 ? failure("UNAVAILABLE", "unknown") : store(request);
    },
  });
  const producer = client.producer("t");

  await producer.send("k", "first");
  await assert.rejects(producer.send("k", "second"), { code: "CONFLICT", outcome: "unknown" });
  await producer.send("k", "third");

  assert.deepEqual(stored, ["first in 1", "second in 2", "third in 3"]);
});

test("a backlog is read in smaller pages", async (context) => {
  const page = ({ maxRecords }) => (maxRecords > 0 && maxRecords < 300 ? oneRecord() : tooSlow());
  const client = await connect(context, 20_000, { Read: page, Consume: page });

  assert.ok(await ROLES.reader(client));
  assert.ok(await ROLES.member(client));
});
