/** A group's lag in one topic. */
export interface TopicLag {
  topic: string;
  /** How many of the group's members read the topic now. */
  members: number;
  /** How many lie ahead of the committed cursor, with any that have expired unread. */
  records: number;
  /** The age of the oldest of them. */
  ms: number;
  /** The figures are exact unless this is true. */
  estimated: boolean;
  /** Members fail with CURSOR_EXPIRED or POSSIBLE_GAP until they skip, or an operator does. */
  stopped: boolean;
}

export interface TopicSize {
  /** One copy of all the records that the topic has now, as they are stored. */
  bytes: number;
  /** A writer did not answer, so its newest records may be left out. */
  estimated: boolean;
}
