// What only this client has. The lab's ClientScenariosIT runs these against the cluster in KEEL_GRPC.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Metadata, Server, ServerCredentials, status } from "@grpc/grpc-js";
import { Client } from "keel-client";
import { Keel } from "../dist/methods.js";

const client = new Client();
after(() => client.close());

async function topicWith(...values) {
  const topic = `node-${crypto.randomUUID()}`;
  await client.createTopic(topic);
  const producer = client.producer(topic);
  await Promise.all(values.map((value) => producer.send("ship-7", value)));
  return { topic, producer };
}

async function firstValueOf(batches) {
  for await (const batch of batches) {
    if (batch.length > 0) {
      return `${batch[0].value}`;
    }
  }
}

test("a group's lag names its topic, and a topic's size counts its newest records", async () => {
  const { topic } = await topicWith("docked", "sailed");
  await client.consumer(topic, [topic]);

  const [{ ms, ...lag }] = await client.lag(topic);
  const size = await client.topicSize(topic);

  assert.deepEqual(lag, { topic, members: 1, records: 2, estimated: false, stopped: false });
  assert.ok(ms >= 0 && size.bytes > 0 && !size.estimated);
});

test("a loop that throws leaves the group, and its batch is delivered again", async () => {
  const { topic } = await topicWith("docked");
  const failing = await client.consumer(topic, [topic]);

  await assert.rejects(async () => {
    for await (const batch of failing) {
      throw new Error(`No tariff for ${batch[0].value}.`);
    }
  }, /No tariff for docked/);

  await assert.rejects(failing.commit(), { code: "CLOSED" });
  assert.equal(await firstValueOf(await client.consumer(topic, [topic])), "docked");
});

test("a signal ends the loop, and the batch in hand can still be committed", async () => {
  const { topic, producer } = await topicWith("docked");
  const stop = new AbortController();
  const consumer = await client.consumer(topic, [topic], { signal: stop.signal });

  for await (const _ of consumer) {
    stop.abort();
    assert.equal(await consumer.commit(), true);
  }

  await producer.send("ship-7", "sailed");
  assert.equal(await firstValueOf(await client.consumer(topic, [topic])), "sailed");
});

test("a commit may not overlap a poll, and closing ends a waiting poll", async () => {
  const { topic } = await topicWith();
  const consumer = await client.consumer(topic, [topic]);
  const polled = assert.rejects(consumer.poll({ waitMs: 60_000 }), { code: "CLOSED" });

  await assert.rejects(consumer.commit(), /Await each poll/);

  await consumer.close();
  await polled;
});

/** A broker that delivers one record for each poll, and fails the commits with these errors. */
async function scriptedConsumer(context, errors, options) {
  const broker = { heartbeats: 0 };
  const membership = (_, respond) => respond(null, { member: {}, token: {} });
  const server = new Server();
  server.addService(Keel, {
    Join(call, respond) {
      broker.lastJoin = call.request;
      membership(call, respond);
    },
    Heartbeat(call, respond) {
      broker.heartbeats++;
      membership(call, respond);
    },
    Leave: (_, respond) => respond(null, {}),
    Consume: (call) => call.on("data", () => call.write({ records: [{}], cursor: "after" })),
    Commit(_, respond) {
      const [code, outcome] = errors.shift().split(" ");
      const metadata = Metadata.fromHttp2Headers({ "keel-code": code, "keel-outcome": outcome });
      respond({ code: status.ABORTED, metadata });
    },
  });
  const port = await new Promise((bound) =>
    server.bindAsync("127.0.0.1:0", ServerCredentials.createInsecure(), (_, port) => bound(port)),
  );
  const scripted = new Client(`127.0.0.1:${port}`);
  context.after(() => scripted.close().finally(() => server.forceShutdown()));
  return { consumer: await scripted.consumer("billing", ["arrivals"], options), broker };
}

async function consumerWhoseCommitsFail(context, ...errors) {
  const { consumer } = await scriptedConsumer(context, errors);
  await consumer.poll();
  return consumer;
}

test("a commit's outcome stays unknown after a stale token", async (context) => {
  const errors = ["STALE_TERM unknown", "INVALID_CURSOR refused"];
  const consumer = await consumerWhoseCommitsFail(context, ...errors);

  await assert.rejects(consumer.commit(), { code: "INVALID_CURSOR", outcome: "unknown" });
});

test("a commit that can never be decided does not succeed when it is retried", async (context) => {
  const consumer = await consumerWhoseCommitsFail(context, "UNKNOWN_MEMBER unknown");

  await assert.rejects(consumer.commit(), { outcome: "unknown" });
  await assert.rejects(consumer.commit(), { outcome: "unknown" });
});

test("only a later join says that it is one", async (context) => {
  const { consumer, broker } = await scriptedConsumer(context, ["UNKNOWN_MEMBER refused"]);
  assert.ok(!broker.lastJoin.again);

  await consumer.poll();
  await consumer.commit();
  await consumer.poll();

  assert.ok(broker.lastJoin.again);
});

test("a bad argument fails alone, and an array may be reused once it is sent", async () => {
  const { topic, producer } = await topicWith();
  const value = Buffer.from("docked");

  const sent = producer.send("ship-7", value);
  value.fill(0);
  await assert.rejects(producer.send("ship-7", { port: "Leith" }), TypeError);
  await assert.rejects(producer.send("ship-7", "sailed", new Map([["port", "Leith"]])), TypeError);
  await assert.rejects(producer.send("ship-7", "sailed", { berth: 4 }), TypeError);
  await assert.rejects(producer.send("ship-7", "sailed", { port: "\ud800" }), TypeError);

  assert.ok(await sent);
  assert.equal(await firstValueOf(client.read(topic, { start: new Date(0) })), "docked");
});

test("with no broker, a full buffer refuses more until its records have timed out", async () => {
  const unconnected = new Client("127.0.0.1:1", { timeoutMs: 1 });
  const producer = unconnected.producer("arrivals");
  const send = () => producer.send("ship-7", Buffer.alloc(8_000_000));
  const unavailable = { code: "UNAVAILABLE", outcome: "refused" };
  const buffered = Array.from({ length: 9 }, () => assert.rejects(send(), unavailable));

  await assert.rejects(send(), { code: "OVERLOADED", outcome: "refused" });
  await producer.ready();
  await assert.rejects(send(), unavailable);

  await Promise.all(buffered);
  await unconnected.close();
});

test("the poll interval counts from the poll's end, and not from its wait", async (context) => {
  const { consumer, broker } = await scriptedConsumer(context, [], { maxPollIntervalMs: 100 });
  await consumer.poll({ waitMs: 60_000 });
  const before = broker.heartbeats;

  await sleep(3500);

  assert.ok(broker.heartbeats <= before + 1);
});
