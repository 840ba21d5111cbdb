// A broker that knows only keys, values and text headers. The lab's ClientScenariosIT runs these.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Server, ServerCredentials } from "@grpc/grpc-js";
import { Client } from "keel-client";
import { Admin, Keel } from "../dist/methods.js";

const REFUSED = { code: "UNSUPPORTED", outcome: "refused" };

async function oldBroker(context) {
  const broker = { stored: [], upgraded: false };
  const server = new Server();
  server.addService(Admin, {
    DescribeTopic: (_, respond) => respond(null, { id: "1", wholeRecords: broker.upgraded }),
    DescribeGroup: (_, respond) => respond(null, { topics: ["t"], lagRecords: 9 }),
  });
  server.addService(Keel, {
    Produce: (call) =>
      call.on("data", ({ records }) => {
        broker.stored.push(...records.map(({ key, value, headers }) => ({ key, value, headers })));
        call.write({ ids: records.map(() => "id") });
      }),
    Read: (call) => call.write({ records: broker.stored }),
  });
  const port = await new Promise((bound) =>
    server.bindAsync("127.0.0.1:0", ServerCredentials.createInsecure(), (_, port) => bound(port)),
  );
  const client = new Client(`127.0.0.1:${port}`);
  context.after(() => client.close().finally(() => server.forceShutdown()));
  return { broker, client, producer: client.producer("t") };
}

test("text headers are kept, and what would be dropped is refused", async (context) => {
  const { client, producer } = await oldBroker(context);
  const header = { name: "port", value: Buffer.from("Tromsø") };

  await Promise.all([
    producer.send("first", "v", { port: "Tromsø" }),
    assert.rejects(producer.send("k", null), REFUSED),
    assert.rejects(producer.send("k", "v", {}, { eventTime: 0 }), REFUSED),
    ...[{ a: Buffer.of(0xf7) }, { a: null }, [header, header]].map((headers) =>
      assert.rejects(producer.send("k", "v", headers), REFUSED),
    ),
    producer.send("last", "v"),
  ]);

  const { value: records } = await client.read("t").next();
  assert.deepEqual(
    records.map(({ key, headers, headerList }) => [`${key}`, headers, headerList]),
    [
      ["first", { port: "Tromsø" }, [header]],
      ["last", {}, []],
    ],
  );
});

test("a running producer notices the upgrade", async (context) => {
  const { broker, producer } = await oldBroker(context);
  await producer.send("k", "v");
  broker.upgraded = true;
  assert.equal(await producer.send("k", null), "id");
});

test("an unknown lag is not given as none", async (context) => {
  const { client } = await oldBroker(context);
  await assert.rejects(client.lag("billing"), REFUSED);
});
