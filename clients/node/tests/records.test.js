// Records and settings. The lab's ClientScenariosIT runs these against the cluster in KEEL_GRPC.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "keel-client";

const TOKEN = `keel_1_${"s".repeat(43)}`;
const client = new Client();
const home = mkdtempSync(`${tmpdir()}/keel-`);
process.env.HOME = home;
after(() => client.close());
after(() => rmSync(home, { recursive: true }));

async function newTopic() {
  const topic = `node-${crypto.randomUUID()}`;
  await client.createTopic(topic);
  return { topic, producer: client.producer(topic) };
}

async function take(count, batches) {
  const records = [];
  for await (const batch of batches) {
    if (records.push(...batch) >= count) {
      return Object.assign(records, { cursor: batch.cursor });
    }
  }
}

function connectWith(variable, name, contents) {
  writeFileSync(`${home}/saved`, contents);
  process.env[variable] = name;
  try {
    return new Client();
  } finally {
    delete process.env[variable];
  }
}

test("readers and members get a record as it was sent", async () => {
  const { topic, producer } = await newTopic();
  const headers = [
    { name: "hop", value: Buffer.from("a") },
    { name: "trace", value: Buffer.of(0, 0xf7) },
    { name: "hop", value: Buffer.from("b") },
    { name: "null", value: null },
    { name: "", value: Buffer.alloc(0) },
  ];
  await producer.send("k", null, headers, { eventTime: 0 });
  await producer.send("k", "");
  await producer.send("k", "v", { port: "é" }, { eventTime: new Date(-1) });

  for (const batches of [client.read(topic), await client.consumer(topic, [topic])]) {
    assert.deepEqual(
      (await take(3, batches)).map((r) => [`${r.value}`, r.tombstone, r.eventTime, r.headerList, r.headers]),
      [
        ["", true, 0, headers, { hop: "b", "": "" }],
        ["", false, undefined, [], {}],
        ["v", false, -1, [{ name: "port", value: Buffer.from("é") }], { port: "é" }],
      ],
    );
  }
});

test("a bad record fails alone, and says why", async () => {
  const { topic, producer } = await newTopic();
  const bad = [
    [/at most 1048576/, "x".repeat(2 << 20)],
    [/1,000 headers/, "many", Array.from({ length: 1001 }, () => ({ name: "h", value: "" }))],
    [/eventTime/, "when", {}, { eventTime: "2027-01-04" }],
    [/name, value/, "pairs", [["port", "Leith"]]],
    [/'timestamp' is not known/, "when", {}, { timestamp: 1 }],
    [/must be a string/, undefined],
  ];

  await Promise.all(
    bad.flatMap(([cause, ...rest], i) => [
      assert.rejects(producer.send("k", ...rest), cause),
      producer.send("k", `${i}`),
    ]),
  );

  assert.equal((await take(6, client.read(topic))).map((record) => record.value).join(""), "012345");
});

test("a start may be any unambiguous time, or a saved cursor", async () => {
  const { topic, producer } = await newTopic();
  await producer.send("k", "before");
  const { cursor } = await take(1, client.read(topic));
  await sleep(10);
  await producer.send("k", "after");
  const { timestampMs } = (await take(2, client.read(topic)))[1];

  for (const start of [timestampMs, new Date(timestampMs), `\ufeff${cursor}\r\n`]) {
    assert.equal(`${(await take(1, client.read(topic, { start })))[0].value}`, "after");
  }
});

test("a doubtful time or setting is refused with its cause", async () => {
  await assert.rejects(client.read("t", { start: new Date("yesterday") }).next(), /valid Date/);
  await assert.rejects(client.read("t", { start: 1_800_000_000 }).next(), /milliseconds/);
  await assert.rejects(client.read("t", "latest").next(), /as an object/);
  await assert.rejects(client.consumer("g", ["t"], { from: "latest" }), /'from' is not known/);
  await assert.rejects(client.consumer("g", ["t"], { maxPollIntervalMs: "5m" }), /maxPollIntervalMs/);
  await assert.rejects(client.createTopic("t", { retentionMs: "86400s" }), /retentionMs must be/);
  await assert.rejects(client.createTopic("t", { retention: 1000 }), /'retention' is not known/);
  assert.throws(() => new Client(undefined, { timeoutMs: NaN }), /timeoutMs must be/);
  assert.throws(() => new Client(undefined, { tlsCA: "ca.pem" }), /'tlsCA' is not known/);
});

test("addresses are understood as people list them, or refused", async () => {
  const listed = process.env.KEEL_GRPC.split(",");
  for (const servers of [listed, listed.join(" "), `${listed.join(", ")},\r\n`]) {
    const other = new Client(servers);
    assert.ok(Array.isArray(await other.topics()));
    await other.close();
  }
  for (const servers of ["localhost", "http://localhost:1", '"localhost:1"', "localhost:75000", " , ", []]) {
    assert.throws(() => new Client(servers), /servers .* HOST:PORT/);
  }
});

test("a token file is understood as editors save it", async () => {
  for (const text of [TOKEN, `\ufeff${TOKEN}\r\n`, `\r\n  ${TOKEN} \r\nother\r\n`]) {
    await assert.doesNotReject(connectWith("KEEL_TOKEN_FILE", "~/saved", text).close());
  }
});

test("a bad file is refused with its source and cause, and no secret", () => {
  const damaged = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
  for (const [variable, name, contents, cause] of [
    ["KEEL_TOKEN_FILE", "~/saved", Buffer.from(`\ufeff${TOKEN}`, "utf16le"), "UTF-16"],
    ["KEEL_TOKEN_FILE", "~/saved", `"${TOKEN}"`, "no quotes"],
    ["KEEL_TOKEN_FILE", "~/saved", "", "does not hold an access token"],
    ["KEEL_TOKEN_FILE", TOKEN, "", "not its contents"],
    ["KEEL_TLS_CA", "~/absent", "", "no such file"],
    ["KEEL_TLS_CA", "~/saved", Buffer.from(`\ufeff${damaged}`, "utf16le"), "UTF-16"],
    ["KEEL_TLS_CA", "~/saved", damaged, "damaged"],
    ["KEEL_TLS_CA", "~/saved", "", "PEM"],
  ]) {
    assert.throws(
      () => connectWith(variable, name, contents),
      ({ message }) => message.includes(variable) && message.includes(cause) && !message.includes(TOKEN),
    );
  }
});
