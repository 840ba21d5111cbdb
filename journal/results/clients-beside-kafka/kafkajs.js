// Idempotent KafkaJS producers that send to four topics from eight senders each, through a proxy that ends connections.
//   node kafkajs.js resets|refreshes SECONDS
// resets (bug 317): all connections end every 4 s. refreshes (bug 327): the metadata lasts 50 ms, and 3% of requests end theirs.
const fs = require('node:fs');
const net = require('node:net');
const { once } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const { Kafka, Partitioners, logLevel } = require('kafkajs');
const BrokerPool = require('kafkajs/src/cluster/brokerPool');

const [mode, seconds] = process.argv.slice(2);
const brokers = process.env.BROKERS.split(',');
const acknowledged = [];
const open = new Set();
let faulty = false;

// Notes each producer that ever keeps a connection under one node id while the connection bears another.
const mislabelled = new Set();
const { findBroker } = BrokerPool.prototype;
BrokerPool.prototype.findBroker = function (wanted) {
  const broker = this.brokers[wanted.nodeId];
  if (broker && String(broker.nodeId) !== String(wanted.nodeId)) mislabelled.add(this);
  return findBroker.call(this, wanted);
};

async function proxyTo(port) {
  const server = net.createServer({ noDelay: true }, (client) => {
    const broker = net.connect({ port, host: '127.0.0.1', noDelay: true });
    const end = () => { open.delete(end); client.end(); broker.destroy(); };
    open.add(end);
    for (const socket of [client, broker]) socket.on('error', end).on('close', end);
    broker.on('data', (bytes) => client.writable && client.write(bytes));
    client.on('data', (bytes) => (faulty && mode === 'refreshes' && Math.random() < 0.03 ? end() : broker.write(bytes)));
  });
  await once(server.listen(port + 50, '127.0.0.1'), 'listening');
}

async function connect(i) {
  const producer = new Kafka({
    clientId: `feed-${i}`, brokers, logLevel: logLevel.NOTHING,
    socketFactory: ({ host, port, onConnect }) => net.connect({ host, port: port + 50, noDelay: true }, onConnect),
  }).producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner, ...(mode === 'refreshes' && { metadataMaxAge: 50 }) });
  await producer.connect();
  return producer;
}

async function send(producer, value) {
  const answers = await producer.sendBatch({ topicMessages: [0, 1, 2, 3].map((t) => ({ topic: `t${t}`, messages: [{ key: value, value }] })) });
  // One line for each request of this send that was acknowledged.
  for (const answer of answers) if (answer.topicName === 't0') acknowledged.push(value);
  return answers.length < 4 ? 'leaves topics out' : 'goes on';
}

(async () => {
  process.on('unhandledRejection', () => {});
  for (const broker of brokers) await proxyTo(Number(broker.split(':')[1]));
  const producers = await Promise.all([...Array(32).keys()].map(connect));
  await Promise.all(producers.map((producer, i) => send(producer, `${i}-first`)));
  faulty = true;
  setInterval(() => faulty && mode === 'resets' && [...open].forEach((end) => end()), 4000);
  producers.forEach((producer, i) => [...Array(8).keys()].forEach(async (sender) => {
    for (let n = 0; faulty; n++) await send(producer, `${i}-${sender}-${n}`).catch(() => sleep(100));
  }));
  await sleep(seconds * 1000);
  faulty = false;
  await sleep(20_000);
  const outcomes = await Promise.all(producers.map((producer, i) =>
    Promise.race([send(producer, `${i}-last`).catch((error) => error.type ?? error.name), sleep(100_000, 'hangs')])));
  const counts = {};
  for (const outcome of outcomes) counts[outcome] = (counts[outcome] ?? 0) + 1;
  console.log('the producers, 20 s after the last fault:', JSON.stringify(counts), 'ever mislabelled:', mislabelled.size);
  fs.writeFileSync(process.env.ACKNOWLEDGED, acknowledged.join('\n'));
  process.exit(0);
})();
