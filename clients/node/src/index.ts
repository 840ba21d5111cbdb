/** A client for Keel. It hides terms, generations and the failures of brokers. */
export { Client, type ClientOptions, type ReadOptions, type TopicSettings } from "./client.js";
export type { Consumer, ConsumerOptions, PollOptions } from "./consumer.js";
export type { TopicLag, TopicSize } from "./descriptions.js";
export { KeelError, type Outcome } from "./errors.js";
export type { NewHeader, NewHeaders, SendOptions } from "./new-record.js";
export type { Producer } from "./producer.js";
export type { Batch, Header, KeelRecord } from "./records.js";
export type { Start } from "./settings.js";
