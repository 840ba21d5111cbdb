// Run by TokenClientsIT, which revokes the token of KEEL_TOKEN_FILE once this has committed.

import { Client } from "keel-client";

const TOPIC = "node";
const timeoutMs = 600_000;

const refusal = (promise) => promise.catch((error) => error);

async function drain(batches) {
  for await (const batch of batches) void batch;
}

try {
  new Client(undefined, { token: "hidden\nsecret" });
} catch ({ message }) {
  console.log("malformed token:", message.includes("hidden") ? "shown" : "not shown");
}
const stranger = new Client(undefined, { timeoutMs, token: `keel_0_${"A".repeat(43)}` });
let error = await refusal(stranger.topics());
console.log("wrong token:", error.code, error.outcome);
await stranger.close();

const client = new Client(undefined, { timeoutMs });
error = await refusal(client.producer("other").send("k", "v"));
console.log("other topic:", error.code, error.outcome);
const producer = client.producer(TOPIC);
await producer.send("k", "docked");
const reader = client.read(TOPIC);
let batch = [];
while (batch.length === 0) batch = (await reader.next()).value;
console.log(`read ${batch[0].value}`);
const consumer = await client.consumer(TOPIC, [TOPIC]);
for (batch = []; batch.length === 0; ) batch = await consumer.poll();
await consumer.commit();
console.log(`committed ${batch[0].value}`);

console.log("consumer:", (await refusal(drain(consumer))).code);
console.log("reader:", (await refusal(drain(reader))).code);
console.log("producer:", (await refusal(producer.send("k", "v"))).code);
await client.close();
