// Lets the lab's scenarios drive this client: a call on each line of input, and its answer.
import { createInterface } from "node:readline";
import { Client, KeelError } from "keel-client";

const client = new Client();
const producers = new Map();
let consumer, reader;

function describe(batch) {
  const records = batch.map((r) => [r.id, r.timestampMs, `${r.key}`, `${r.value}`, r.headers]);
  return { records, cursor: batch.cursor };
}

function failure(error) {
  if (!(error instanceof KeelError)) {
    throw error;
  }
  return { code: error.code, outcome: error.outcome, message: error.message };
}

const calls = {
  create: (topic) => client.createTopic(topic, { minRanges: 3 }),
  send(topic, records) {
    if (!producers.has(topic)) {
      producers.set(topic, client.producer(topic));
    }
    const producer = producers.get(topic);
    return Promise.all(records.map((record) => producer.send(...record).catch(failure)));
  },
  async join(group, topic, maxPollIntervalMs) {
    consumer = await client.consumer(group, [topic], { maxPollIntervalMs });
  },
  poll: async () => describe(await consumer.poll({ maxRecords: 100, waitMs: 200 })),
  commit: () => consumer.commit(),
  leave: () => consumer.close(),
  async open(topic, start) {
    reader = client.read(topic, { start });
  },
  read: async () => describe((await reader.next()).value),
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...values] = JSON.parse(line);
  const answer = await calls[name](...values).then((ok = null) => ({ ok }), failure);
  console.log(JSON.stringify(answer));
}
