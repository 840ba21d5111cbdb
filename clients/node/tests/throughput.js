// Measures one producer and one group member at once, each in its own thread, with records of 256 B.
// Its argument is the number of records. bin/client-throughput runs it.
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";
import { Client } from "keel-client";

const KEYS = 1000;
const client = new Client();

async function produce({ topic, count }) {
  const values = Array.from({ length: KEYS }, () => randomBytes(256));
  const producer = client.producer(topic);
  for (let i = 0; i < count; i++) {
    // A failure is an unhandled rejection, which ends the run.
    producer.send(`ship-${i % KEYS}`, values[i % KEYS]);
    await producer.ready();
  }
  await producer.flush();
  return Date.now();
}

async function consume({ topic, count }) {
  const consumer = await client.consumer(topic, [topic]);
  while (count > 0) {
    const records = await consumer.poll({ maxRecords: 10_000 });
    if (await consumer.commit()) {
      count -= records.length;
    }
  }
  return Date.now();
}

if (isMainThread) {
  const run = { topic: `throughput-node-${process.pid}`, count: Number(process.argv[2]) };
  await client.createTopic(run.topic);
  const began = Date.now();
  const producing = once(new Worker(new URL(import.meta.url), { workerData: run }), "message");
  const [[acknowledged], committed] = await Promise.all([producing, consume(run)]);
  const rate = (ended) => `${Math.round((1000 * run.count) / (ended - began))} records/s`;
  console.log(`acknowledged ${rate(acknowledged)}, committed ${rate(committed)}`);
} else {
  parentPort.postMessage(await produce(workerData));
}
await client.close();
