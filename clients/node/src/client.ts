import type { Client as Channel } from "@grpc/grpc-js";
import { Brokers } from "./brokers.js";
import { Consumer, type ConsumerOptions } from "./consumer.js";
import type { TopicLag, TopicSize } from "./descriptions.js";
import { hasCode, KeelError } from "./errors.js";
import { Membership } from "./membership.js";
import { Admin, Keel } from "./methods.js";
import { tooOldFor } from "./old-brokers.js";
import { Pace } from "./pace.js";
import { Producer } from "./producer.js";
import { type Batch, batchOf, DEFAULT_PAGE_RECORDS } from "./records.js";
import { addressesOf, requireKnown, requireNumbers, type Start, startText } from "./settings.js";

const TOPIC_SETTINGS = ["minRanges", "retentionMs", "retentionBytes", "segmentBytes", "segmentMs"];

export interface ClientOptions {
  /** How long a call is retried. The default is a minute. */
  timeoutMs?: number;
  // TLS and the token are off, like the brokers' own: give them when the brokers have them. They
  // gain privacy and rights, at a cost that was not measured in this client (journal/tls.md,
  // journal/access-tokens.md).
  /** Uses TLS, and trusts only the CAs in this PEM file. The default is the variable KEEL_TLS_CA. */
  tlsCa?: string;
  /** The access token. The default is in the file that KEEL_TOKEN_FILE names, or in KEEL_TOKEN. */
  token?: string;
}

/** Those that are left out get their defaults. A retention of 0 is no limit. */
export interface TopicSettings {
  minRanges?: number;
  retentionMs?: number;
  retentionBytes?: number;
  segmentBytes?: number;
  segmentMs?: number;
}

export interface ReadOptions {
  /** "earliest" (the default), "latest", a time, or a batch's cursor. */
  start?: Start;
  // This keeps a reader going past deleted or lost records, which is no gain to measure. Off, since
  // it passes over them without a word. Turn it on where fresh records matter more than all of them
  // (journal/clocks-and-the-floor.md).
  /** Goes on from the oldest record kept if retention overtakes it, in place of CURSOR_EXPIRED. */
  skipExpired?: boolean;
}

/** A connection to a cluster. Make one for the process. */
export class Client {
  readonly #brokers: Brokers;
  readonly #open = new Set<Producer | Consumer>();

  /**
   * @param servers brokers' gRPC addresses, as "HOST:PORT,..." or an array. The default is the
   *   variable KEEL_GRPC, or else the dev cluster.
   */
  constructor(servers?: string | readonly string[], options: ClientOptions = {}) {
    requireKnown(options, "timeoutMs", "tlsCa", "token");
    const { timeoutMs = 60_000, tlsCa, token } = options;
    requireNumbers({ timeoutMs });
    this.#brokers = new Brokers(addressesOf(servers), timeoutMs, tlsCa, token);
  }

  /** Creates a topic, unless it exists with these settings. */
  async createTopic(name: string, settings: TopicSettings = {}): Promise<void> {
    requireKnown(settings, ...TOPIC_SETTINGS);
    requireNumbers(settings, Number.MAX_SAFE_INTEGER);
    await this.#brokers.call(Admin.CreateTopic, { ...settings, name });
  }

  async topics(): Promise<string[]> {
    return (await this.#brokers.call(Admin.ListTopics, {})).names;
  }

  async topicSize(topic: string): Promise<TopicSize> {
    return await this.#brokers.call(Admin.MeasureTopic, { name: topic });
  }

  /** Measures a group's lag in each topic that any of its members has ever read. */
  async lag(group: string): Promise<TopicLag[]> {
    const { topics, topicLags } = await this.#brokers.call(Admin.DescribeGroup, { name: group });
    if (topics.length > 0 && topicLags.length === 0) {
      throw tooOldFor("the lag in each topic");
    }
    return topicLags;
  }

  producer(topic: string): Producer {
    const producer: Producer = new Producer(this.#brokers, topic, () =>
      this.#open.delete(producer),
    );
    this.#open.add(producer);
    return producer;
  }

  /** Joins a group, and creates it if need be. */
  async consumer(
    group: string,
    topics: string[],
    options: ConsumerOptions = {},
  ): Promise<Consumer> {
    requireKnown(options, "start", "skipExpired", "maxPollIntervalMs", "signal");
    requireNumbers({ maxPollIntervalMs: options.maxPollIntervalMs });
    const settings = { ...options, maxPollIntervalMs: options.maxPollIntervalMs ?? 300_000 };
    const membership = new Membership(this.#brokers, {
      group,
      topics,
      start: startText(options.start),
    });
    const consumer: Consumer = new Consumer(this.#brokers, membership, settings, () =>
      this.#open.delete(consumer),
    );
    this.#open.add(consumer);
    try {
      await membership.keepFor(settings.maxPollIntervalMs);
    } catch (error) {
      await consumer.close();
      throw error;
    }
    return consumer;
  }

  /** Reads a topic outside any group, until the loop is left. A quiet second gives an empty batch. */
  async *read(topic: string, options: ReadOptions = {}): AsyncGenerator<Batch, void> {
    requireKnown(options, "start", "skipExpired");
    const request = { topic, start: startText(options.start), skipExpired: options.skipExpired };
    const pace = new Pace();
    const attempt = async (channel: Channel) => {
      const call = this.#brokers.open(channel, Keel.Read);
      const maxRecords = pace.limit(DEFAULT_PAGE_RECORDS);
      call.send({ ...request, maxRecords, headerListOnly: true }, true);
      return { call, maxRecords, first: await pace.transfer(call.next()) };
    };
    for (;;) {
      const { call, maxRecords, first } = await this.#brokers.retry(attempt, undefined, pace);
      try {
        for (let page = first; !this.#brokers.closed; page = await pace.transfer(call.next())) {
          request.start = page.cursor;
          yield batchOf(page);
          if (maxRecords !== pace.limit(DEFAULT_PAGE_RECORDS)) {
            break;
          }
        }
      } catch (error) {
        if (error instanceof KeelError && error.transient) {
          this.#brokers.moveOnFrom(call.channel);
        } else if (!(request.skipExpired && hasCode(error, "CURSOR_EXPIRED", "POSSIBLE_GAP"))) {
          throw error;
        }
      } finally {
        call.cancel();
      }
    }
  }

  /** Flushes the producers, has the consumers leave, and disconnects. */
  async close(): Promise<void> {
    await Promise.all([...this.#open].map((opened) => opened.close()));
    this.#brokers.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}
