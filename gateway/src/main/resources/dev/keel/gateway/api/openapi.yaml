openapi: 3.1.0
info:
  title: Keel's HTTP API
  version: "1"
  license: {name: Apache 2.0, identifier: Apache-2.0}
  description: >
    Any broker serves any request. A request's field that is unknown or of the wrong type is refused,
    and null counts as absent. A response may gain fields in a later release. docs/http.md has the
    rules for resends and for a group's members.
servers:
  - {url: /, description: The broker that served this description.}
security: [{accessToken: []}]
tags:
  - {name: topics, description: "Creates, changes and describes topics."}
  - {name: records, description: "Publishes records, and reads them outside any group."}
  - {name: groups, description: Consumer groups and their members.}
  - {name: cluster, description: The cluster and its brokers.}
  - {name: monitoring, description: What one broker says of itself.}

paths:
  /v1/topics:
    get:
      operationId: listTopics
      tags: [topics]
      summary: Lists the topics' names.
      responses:
        "200":
          description: The names.
          content:
            application/json:
              schema:
                type: object
                required: [topics]
                properties:
                  topics: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topics/{topic}:
    parameters: [{$ref: "#/components/parameters/topic"}]
    put:
      operationId: putTopic
      security: [{accessToken: ["admin:topic"]}]
      tags: [topics]
      summary: Creates a topic, or changes only the settings that are given.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TopicSettings"}}}
      responses:
        "200": {$ref: "#/components/responses/Topic"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: describeTopic
      security: [{accessToken: ["describe:topic"]}]
      tags: [topics]
      summary: Gives a topic's settings and ranges.
      responses:
        "200": {$ref: "#/components/responses/Topic"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteTopic
      security: [{accessToken: ["admin:topic"]}]
      tags: [topics]
      summary: Deletes a topic and its records.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topics/{topic}/records:
    parameters: [{$ref: "#/components/parameters/topic"}]
    post:
      operationId: publish
      security: [{accessToken: ["produce:topic"]}]
      tags: [records]
      summary: Publishes records, and answers once a majority of replicas has flushed them all.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PublishRequest"}}}
      responses:
        "200":
          description: All the records are stored.
          content:
            application/json:
              schema:
                type: object
                required: [count]
                properties:
                  count: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: read
      security: [{accessToken: ["consume:topic"]}]
      tags: [records]
      summary: Gives records as soon as there are any, or none after waitMs.
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Start"}}
        - {name: max, in: query, schema: {$ref: "#/components/schemas/MaxRecords"}}
        - {name: waitMs, in: query, schema: {$ref: "#/components/schemas/WaitMs"}}
        - {name: skipExpired, in: query, schema: {$ref: "#/components/schemas/SkipExpired"}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topics/{topic}/activity:
    parameters: [{$ref: "#/components/parameters/topic"}]
    get:
      operationId: measureActivity
      security: [{accessToken: ["describe:topic"]}]
      tags: [topics]
      summary: Counts the topic's recent records, by segment and time.
      parameters:
        - {name: windowMs, in: query, description: It is shortened if it holds over 512 sealed segments., schema: {type: integer, format: int64, minimum: 0, default: 300000}}
      responses:
        "200":
          description: The recent segments.
          content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topics/{topic}/split:
    parameters: [{$ref: "#/components/parameters/topic"}]
    post:
      operationId: splitRange
      security: [{accessToken: ["admin:topic"]}]
      tags: [topics]
      summary: Splits the range that holds a key.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}
      responses:
        "200": {$ref: "#/components/responses/Topic"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topics/{topic}/merge:
    parameters: [{$ref: "#/components/parameters/topic"}]
    post:
      operationId: mergeRange
      security: [{accessToken: ["admin:topic"]}]
      tags: [topics]
      summary: Merges the range that holds a key with its neighbour.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}
      responses:
        "200": {$ref: "#/components/responses/Topic"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topics/{topic}/revive:
    parameters: [{$ref: "#/components/parameters/topic"}]
    post:
      operationId: reviveTopic
      security: [{accessToken: ["admin:topic"]}]
      tags: [topics]
      summary: Brings offline ranges back, and loses the records that only their lost replicas had.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReviveRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Revival"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/groups:
    get:
      operationId: listGroups
      tags: [groups]
      summary: Lists the groups' names.
      responses:
        "200":
          description: The names.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  groups: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{group}:
    parameters: [{$ref: "#/components/parameters/group"}]
    get:
      operationId: describeGroup
      security: [{accessToken: ["describe:group"]}]
      tags: [groups]
      summary: Gives a group's members, committed cursor and lag.
      responses:
        "200": {$ref: "#/components/responses/Group"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteGroup
      security: [{accessToken: ["admin:group"]}]
      tags: [groups]
      summary: Deletes a group that has no members.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{group}/members:
    parameters: [{$ref: "#/components/parameters/group"}]
    post:
      operationId: join
      security: [{accessToken: ["consume:group", "consume:topic"]}]
      tags: [groups]
      summary: Adds a member, and creates the group if need be.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JoinRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Membership"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{group}/members/{member}:
    parameters: [{$ref: "#/components/parameters/group"}, {$ref: "#/components/parameters/member"}]
    delete:
      operationId: leave
      security: [{accessToken: ["consume:group"]}]
      tags: [groups]
      summary: Leaves the group, so that others get the member's keys at once.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{group}/members/{member}/heartbeat:
    parameters: [{$ref: "#/components/parameters/group"}, {$ref: "#/components/parameters/member"}]
    post:
      operationId: heartbeat
      security: [{accessToken: ["consume:group"]}]
      tags: [groups]
      summary: Gives the current term and generation. A member is expelled after 10 s without one.
      responses:
        "200": {$ref: "#/components/responses/Membership"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{group}/members/{member}/fetch:
    parameters: [{$ref: "#/components/parameters/group"}, {$ref: "#/components/parameters/member"}]
    post:
      operationId: fetch
      security: [{accessToken: ["consume:group", "consume:topic"]}]
      tags: [groups]
      summary: Reads the member's keys. A waiting fetch counts as a heartbeat.
      description: >
        On STALE_TERM or STALE_GENERATION, send a heartbeat and fetch again from the same cursor.
        On NOT_OWNER, fetch with no cursor. On UNKNOWN_MEMBER, join again.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FetchRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Delivery"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{group}/members/{member}/commit:
    parameters: [{$ref: "#/components/parameters/group"}, {$ref: "#/components/parameters/member"}]
    post:
      operationId: commit
      security: [{accessToken: ["consume:group"]}]
      tags: [groups]
      summary: Commits every record that was delivered up to a cursor.
      description: >
        It may be sent again. After NOT_OWNER or UNKNOWN_MEMBER with the outcome refused, no copy of
        the commit took effect. Other failures decide nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CommitRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/search/topics:
    get:
      operationId: searchTopics
      tags: [topics]
      summary: Gives a page of topics, the busiest first and then by name.
      parameters:
        - {name: text, in: query, description: "A part of the name, in any case.", schema: {type: string}}
        - {name: after, in: query, description: The previous page's `next`., schema: {type: string}}
        - {name: limit, in: query, description: More than 500 is cut down to that., schema: {type: integer, minimum: 1, default: 50}}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/TopicSearch"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/search/groups:
    get:
      operationId: searchGroups
      tags: [groups]
      summary: Gives a page of groups, the most urgent first.
      parameters:
        - {name: text, in: query, description: "A part of the name, in any case.", schema: {type: string}}
        - {name: topic, in: query, description: Only groups that read this topic match., schema: {type: string}}
        - {name: state, in: query, description: Only groups in this state match., schema: {$ref: "#/components/schemas/GroupState"}}
        - {name: after, in: query, description: The previous page's `next`., schema: {type: string}}
        - {name: limit, in: query, description: More than 500 is cut down to that., schema: {type: integer, minimum: 1, default: 50}}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/GroupSearch"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: describeCluster
      security: [{accessToken: ["describe:cluster"]}]
      tags: [cluster]
      summary: Gives the brokers, the vnodes and any problems.
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/split-vnode:
    post:
      operationId: splitVnode
      security: [{accessToken: ["admin:cluster"]}]
      tags: [cluster]
      summary: Splits the fullest vnode, or each.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SplitVnodeRequest"}}}
      responses:
        "200":
          description: The number of vnodes after the split.
          content:
            application/json:
              schema:
                type: object
                required: [vnodes]
                properties:
                  vnodes: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/brokers/{broker}:
    parameters: [{$ref: "#/components/parameters/broker"}]
    delete:
      operationId: removeBroker
      security: [{accessToken: ["admin:cluster"]}]
      tags: [cluster]
      summary: Begins to drain a broker, which then leaves the roster.
      responses:
        "200": {$ref: "#/components/responses/Drain"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/brokers/{broker}/drain:
    parameters: [{$ref: "#/components/parameters/broker"}]
    post:
      operationId: drainBroker
      security: [{accessToken: ["admin:cluster"]}]
      tags: [cluster]
      summary: Begins to move a broker's replicas to others.
      responses:
        "200": {$ref: "#/components/responses/Drain"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: describeDrain
      security: [{accessToken: ["describe:cluster"]}]
      tags: [cluster]
      summary: Gives a drain's progress.
      responses:
        "200": {$ref: "#/components/responses/Drain"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelDrain
      security: [{accessToken: ["admin:cluster"]}]
      tags: [cluster]
      summary: Cancels a drain.
      responses:
        "200": {$ref: "#/components/responses/Drain"}
        default: {$ref: "#/components/responses/Problem"}

  /health/live:
    get:
      operationId: live
      security: []
      tags: [monitoring]
      summary: Succeeds if the process runs, and neither of its main threads has been stuck for 10 s.
      responses:
        "200":
          description: It runs.
          content:
            application/json:
              schema:
                type: object
                required: [live]
                properties:
                  live: {type: boolean, const: true}
        default: {$ref: "#/components/responses/Problem"}
  /health/ready:
    get:
      operationId: ready
      security: []
      tags: [monitoring]
      summary: Succeeds if this broker is live, has its cluster, is in no minority and is not stopping. Otherwise it is a 503.
      responses:
        "200":
          description: The broker can take requests.
          content:
            application/json:
              schema:
                type: object
                required: [ready]
                properties:
                  ready: {type: boolean, const: true}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: metrics
      security: [{accessToken: ["describe:cluster"]}]
      tags: [monitoring]
      summary: Gives this broker's metrics.
      responses:
        "200":
          description: Prometheus's text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: describeApi
      security: []
      tags: [monitoring]
      summary: Gives this description.
      responses:
        "200":
          description: OpenAPI 3.1.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      operationId: listCalls
      security: []
      tags: [monitoring]
      summary: Lists the other calls.
      responses:
        "200":
          description: Each is a method and a path.
          content:
            application/json:
              schema:
                type: object
                required: [calls]
                properties:
                  calls: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    accessToken:
      type: http
      scheme: bearer
      description: >
        A secret from `keel token create`, which only a cluster with access tokens asks for. Each operation
        lists the rights that it needs, on the topics and the group that it uses. Listings and searches take
        any token, and show only what it may describe. A missing or revoked token gets 401, a missing right
        403, and a token over its quota 429.

  parameters:
    topic: {name: topic, in: path, required: true, schema: {type: string}}
    group: {name: group, in: path, required: true, schema: {type: string}}
    member: {name: member, in: path, required: true, description: The id that joining gave., schema: {type: string}}
    broker: {name: broker, in: path, required: true, description: A broker's id., schema: {type: string}}

  responses:
    Problem:
      description: An error, as RFC 9457 problem details.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Topic:
      description: The topic.
      content: {application/json: {schema: {$ref: "#/components/schemas/Topic"}}}
    Done:
      description: It is done.
      content: {application/json: {schema: {$ref: "#/components/schemas/Done"}}}
    Page:
      description: Records, and the cursor just after them.
      content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
    Revival:
      description: What each revived range kept.
      content: {application/json: {schema: {$ref: "#/components/schemas/Revival"}}}
    Group:
      description: The group.
      content: {application/json: {schema: {$ref: "#/components/schemas/Group"}}}
    Membership:
      description: The member's id and token.
      content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
    Delivery:
      description: Records, and a cursor that covers them and all delivered before.
      content: {application/json: {schema: {$ref: "#/components/schemas/Delivery"}}}
    Cluster:
      description: The cluster's status.
      content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
    Drain:
      description: The drain's progress so far.
      content: {application/json: {schema: {$ref: "#/components/schemas/Drain"}}}

  schemas:
    Names: {type: array, items: {type: string}}
    Count: {type: integer, format: int64, minimum: 0}
    Cursor: {type: string, description: A reader's place. Pass it back exactly as it came.}
    Start:
      type: string
      default: earliest
      description: "`earliest`, `latest`, a time such as 2027-01-04T15:00:00Z, or a cursor."
    MaxRecords: {type: integer, minimum: 1, default: 500, description: More than 10000 is cut down to that.}
    WaitMs: {type: integer, minimum: 0, default: 0, description: More than 60000 is cut down to that.}
    SkipExpired:
      type: boolean
      default: false
      description: Goes on from the oldest record kept if retention has overtaken the cursor, in place of CURSOR_EXPIRED or POSSIBLE_GAP.
    Headers:
      type: object
      description: The last value of each name. A name is left out if that value is null, or is not UTF-8.
      additionalProperties: {type: string}
    HeaderList: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Header"}, description: "Every header, in order."}
    Header:
      type: object
      description: It has value or valueBase64, or neither if it is null. Several headers may have one name.
      required: [name]
      properties:
        name: {type: string}
        value: {type: string}
        valueBase64: {type: string, contentEncoding: base64}
    Tombstone: {type: boolean, default: false, description: "The value is null, as opposed to empty."}
    EventTime: {type: integer, format: int64, description: "The producer's own time, in milliseconds since 1970. Keel only carries it."}
    KeyHashes: {type: string, description: "A range's first and last key hash, in hexadecimal."}

    TopicSettings:
      type: object
      properties:
        minRanges: {type: integer, minimum: 1, maximum: 1024, description: The topic never merges below this many ranges.}
        retentionMs: {$ref: "#/components/schemas/Count", description: 0 is no limit.}
        retentionBytes: {$ref: "#/components/schemas/Count", description: 0 is no limit.}
        segmentBytes: {$ref: "#/components/schemas/Count", description: A segment is sealed at this size.}
        segmentMs: {$ref: "#/components/schemas/Count", description: A segment is sealed at this age.}
    Key:
      type: object
      description: Give key or keyBase64, and not both.
      properties:
        key: {type: string}
        keyBase64: {type: string, contentEncoding: base64}
    ReviveRequest:
      type: object
      required: [acceptLoss]
      properties:
        acceptLoss: {type: boolean, const: true}
    PublishRequest:
      type: object
      required: [records]
      dependentRequired: {producer: [sequence], sequence: [producer]}
      properties:
        records: {type: array, minItems: 1, items: {$ref: "#/components/schemas/NewRecord"}}
        producer: {type: string, minLength: 1, description: A record whose number this name has already passed in the topic is dropped as a resend.}
        sequence: {$ref: "#/components/schemas/Count", description: The first record's number. The others follow on from it.}
    NewRecord:
      type: object
      description: >
        Give key or keyBase64, and value or valueBase64. A tombstone's value is empty, or left out.
        If both headers and headerList are given, they must agree, as in a record that was read.
      properties:
        key: {type: string}
        keyBase64: {type: string, contentEncoding: base64}
        value: {type: string}
        valueBase64: {type: string, contentEncoding: base64}
        headers: {$ref: "#/components/schemas/Headers"}
        headerList: {$ref: "#/components/schemas/HeaderList"}
        tombstone: {$ref: "#/components/schemas/Tombstone"}
        eventTime: {$ref: "#/components/schemas/EventTime"}
    JoinRequest:
      type: object
      required: [topics]
      properties:
        topics: {type: array, minItems: 1, items: {type: string}}
        from: {$ref: "#/components/schemas/Start", description: It counts only for topics that are new to the group.}
    FetchRequest:
      type: object
      required: [term, generation]
      properties:
        term: {$ref: "#/components/schemas/Count"}
        generation: {$ref: "#/components/schemas/Count"}
        cursor: {$ref: "#/components/schemas/Cursor", description: That of the last fetch. The default is the committed cursor.}
        max: {$ref: "#/components/schemas/MaxRecords"}
        waitMs: {$ref: "#/components/schemas/WaitMs"}
        skipExpired: {$ref: "#/components/schemas/SkipExpired"}
    CommitRequest:
      type: object
      required: [term, generation]
      properties:
        term: {$ref: "#/components/schemas/Count"}
        generation: {$ref: "#/components/schemas/Count"}
        cursor: {$ref: "#/components/schemas/Cursor", description: It may be left out only with release.}
        release: {type: boolean, default: false, description: Gives up the keys that are being revoked.}
    SplitVnodeRequest:
      type: object
      properties:
        all: {type: boolean, default: false}

    Topic:
      type: object
      required: [name, id, minRanges, retentionMs, retentionBytes, segmentBytes, segmentMs, ranges, offline, sealedSegments, sealedBytes, bytes, bytesEstimated, retentionPaused]
      properties:
        name: {type: string}
        id: {type: string}
        minRanges: {type: integer}
        retentionMs: {$ref: "#/components/schemas/Count"}
        retentionBytes: {$ref: "#/components/schemas/Count"}
        segmentBytes: {$ref: "#/components/schemas/Count"}
        segmentMs: {$ref: "#/components/schemas/Count"}
        ranges: {type: array, items: {$ref: "#/components/schemas/Range"}}
        offline: {type: array, items: {$ref: "#/components/schemas/OfflineRange"}}
        sealedSegments: {type: integer}
        sealedBytes: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count", description: "One copy of all its records, as they are stored."}
        bytesEstimated: {type: boolean, description: "A writer did not answer, so its newest records may be left out."}
        retentionPaused: {type: boolean, description: "After a vnode's recovery, retention deletes nothing until an operator has confirmed it."}
    Range:
      type: object
      description: A range and its active segment. A broker whose disk has left the roster is left out.
      required: [keys, segment, start, followers]
      properties:
        keys: {$ref: "#/components/schemas/KeyHashes"}
        segment: {$ref: "#/components/schemas/Count"}
        start: {$ref: "#/components/schemas/Count", description: The segment's first position.}
        writer: {type: string}
        followers: {$ref: "#/components/schemas/Names"}
    OfflineRange:
      type: object
      description: A range that has lost a majority of its replicas.
      required: [keys, survivors]
      properties:
        keys: {$ref: "#/components/schemas/KeyHashes"}
        survivors: {$ref: "#/components/schemas/Names", description: The brokers that still have a copy.}
    Revival:
      type: object
      required: [revived]
      properties:
        revived: {type: array, items: {$ref: "#/components/schemas/RevivedRange"}}
    RevivedRange:
      type: object
      required: [keys, keptRecords, mayBeLost]
      properties:
        keys: {$ref: "#/components/schemas/KeyHashes"}
        keptRecords: {$ref: "#/components/schemas/Count"}
        lastKeptTimestamp: {$ref: "#/components/schemas/Count"}
        mayBeLost: {type: string, description: A sentence for people.}
    Record:
      type: object
      description: Its key and its value are each text if they are valid UTF-8, and otherwise base64.
      required: [topic, id, timestamp, headers]
      properties:
        topic: {type: string}
        id: {type: string, description: "The same for every reader, for ever. Store it with the record's effect to drop redeliveries."}
        timestamp: {$ref: "#/components/schemas/Count", description: "When the record was appended, in milliseconds since 1970."}
        key: {type: string}
        keyBase64: {type: string, contentEncoding: base64}
        value: {type: string}
        valueBase64: {type: string, contentEncoding: base64}
        headers: {$ref: "#/components/schemas/Headers"}
        headerList: {$ref: "#/components/schemas/HeaderList", description: Left out if there is no header.}
        tombstone: {$ref: "#/components/schemas/Tombstone", description: "Left out unless it is true, and value is then empty."}
        eventTime: {$ref: "#/components/schemas/EventTime", description: Left out unless the producer gave one.}
    Page:
      type: object
      required: [records, cursor]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Membership:
      type: object
      required: [member, term, generation, revoking]
      properties:
        member: {type: string}
        term: {$ref: "#/components/schemas/Count"}
        generation: {$ref: "#/components/schemas/Count"}
        revoking: {$ref: "#/components/schemas/Revoking"}
    Delivery:
      type: object
      required: [records, cursor, revoking]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
        revoking: {$ref: "#/components/schemas/Revoking"}
    Revoking:
      type: boolean
      description: Another member is waiting for some of this one's keys. Handle all that has been fetched, and commit the last cursor with release.
    Group:
      type: object
      required: [name, coordinator, term, generation, topics, members, cursor, lag, topicLags]
      properties:
        name: {type: string}
        coordinator: {type: string, description: A broker's id.}
        term: {$ref: "#/components/schemas/Count"}
        generation: {$ref: "#/components/schemas/Count"}
        topics: {$ref: "#/components/schemas/Names"}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        cursor: {$ref: "#/components/schemas/Cursor", description: The committed cursor.}
        lag: {$ref: "#/components/schemas/Lag", description: In all its topics together.}
        topicLags: {type: array, items: {$ref: "#/components/schemas/TopicLag"}}
    TopicLag:
      type: object
      required: [topic, members, lag]
      properties:
        topic: {type: string}
        members: {type: integer, description: How many of the group's members read the topic now.}
        lag: {$ref: "#/components/schemas/Lag"}
    GroupState:
      type: string
      enum: [stalled, stopped, behind, no_members, unknown, unread, ok]
    Member:
      type: object
      required: [id, shares, revoking]
      properties:
        id: {type: string}
        shares:
          type: object
          description: For each topic, the part of its keys that the member holds, from 0 to 1.
          additionalProperties: {type: number}
        revoking: {$ref: "#/components/schemas/Revoking"}
    Lag:
      type: object
      required: [records, seconds, estimated, stopped]
      properties:
        records: {$ref: "#/components/schemas/Count", description: "How many lie ahead of the committed cursor, with any that have expired unread."}
        seconds: {type: number, description: The age of the oldest.}
        estimated: {type: boolean, description: "The group is stopped. Or a range is offline. Or the group has read far into a segment for only some of its keys, and the rest was counted by samples."}
        stopped: {type: boolean, description: "Members fail with CURSOR_EXPIRED or POSSIBLE_GAP until they skip, or an operator does. Then records is at least 1."}
    Cluster:
      type: object
      required: [id, serving, maxRecordBytes, featureLevel, underReplicated, offlineTopics, orphanedRecords, orphanedTails, brokers, vnodes, problems]
      properties:
        id: {type: string}
        serving: {type: boolean, description: Whether every vnode has a leader.}
        maxRecordBytes: {type: integer}
        featureLevel: {type: integer}
        underReplicated: {type: integer, description: "At 0, any one disk may be lost."}
        offlineTopics: {$ref: "#/components/schemas/Names"}
        orphanedRecords: {$ref: "#/components/schemas/Count"}
        orphanedTails: {type: array, items: {$ref: "#/components/schemas/OrphanedTail"}}
        brokers: {type: array, items: {$ref: "#/components/schemas/Broker"}}
        vnodes: {type: array, items: {$ref: "#/components/schemas/Vnode"}}
        problems: {type: array, items: {$ref: "#/components/schemas/ClusterProblem"}}
    Activity:
      type: object
      required: [fromMs, toMs, stepMs, segments]
      properties:
        fromMs: {$ref: "#/components/schemas/Count"}
        toMs: {$ref: "#/components/schemas/Count"}
        stepMs: {$ref: "#/components/schemas/Count", description: Steps begin at multiples of this.}
        segments: {type: array, items: {$ref: "#/components/schemas/SegmentActivity"}}
    SegmentActivity:
      type: object
      description: A segment, from its predecessors' last record to its own, or to the present if it is active.
      required: [segment, keys, active, fromMs, toMs, records]
      properties:
        segment: {$ref: "#/components/schemas/Count"}
        keys: {$ref: "#/components/schemas/KeyHashes"}
        writer: {type: string}
        active: {type: boolean}
        fromMs: {$ref: "#/components/schemas/Count"}
        toMs: {$ref: "#/components/schemas/Count"}
        records: {type: array, items: {$ref: "#/components/schemas/Count"}, description: "For each step, from the one that holds fromMs. It is empty if no replica answered."}
    TopicSearch:
      type: object
      required: [hits, matches, unavailableVnodes]
      properties:
        hits: {type: array, items: {$ref: "#/components/schemas/TopicHit"}}
        matches: {type: integer, description: On all pages together.}
        unavailableVnodes: {type: integer, description: "How many did not answer, so that their hits are missing."}
        next: {type: string, description: It is left out if the page is not full.}
    TopicHit:
      type: object
      required: [name, ranges, recordsPerSecond, sealedBytes, bytes, bytesEstimated, retentionMs, retentionBytes, offline]
      properties:
        name: {type: string}
        ranges: {type: integer}
        recordsPerSecond: {$ref: "#/components/schemas/Count", description: It leaves out ranges under 200 records and 200 KiB a second.}
        sealedBytes: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count", description: "One copy of all its records, as they are stored."}
        bytesEstimated: {type: boolean, description: "A writer did not answer, so its newest records may be left out."}
        retentionMs: {$ref: "#/components/schemas/Count"}
        retentionBytes: {$ref: "#/components/schemas/Count"}
        offline: {type: boolean}
    GroupSearch:
      type: object
      required: [hits, matches, unsampled, unavailableVnodes]
      properties:
        hits: {type: array, items: {$ref: "#/components/schemas/GroupHit"}}
        unsampled: {type: integer, description: How many of the matches have no recent sample of their lag.}
        matches: {type: integer, description: On all pages together.}
        unavailableVnodes: {type: integer, description: "How many did not answer, so that their hits are missing."}
        next: {type: string, description: It is left out if the page is not full.}
    GroupHit:
      type: object
      required: [name, coordinator, members, topics, firstTopics]
      properties:
        name: {type: string}
        coordinator: {type: string}
        members: {type: integer}
        topics: {type: integer}
        firstTopics: {$ref: "#/components/schemas/Names", description: At most three.}
        lag: {$ref: "#/components/schemas/Lag", description: It is left out if there is no recent sample.}
        lagAgeMs: {$ref: "#/components/schemas/Count"}
        state: {$ref: "#/components/schemas/GroupState"}
        worstTopic: {type: string, description: The topic that gives the group its state.}
    OrphanedTail:
      type: object
      description: Records beyond a sealed end that may have been acknowledged.
      required: [name, topic, records]
      properties:
        name: {type: string}
        topic: {type: string}
        records: {$ref: "#/components/schemas/Count"}
        broker: {type: string, description: It is left out if the disk is lost.}
    Broker:
      type: object
      required: [id, address, up, lost, draining, unresponsive, degraded, full, writeLoad, leads, highestFeatureLevel]
      properties:
        id: {type: string}
        zone: {type: string}
        address: {type: string}
        http: {type: string}
        up: {type: boolean}
        lost: {type: boolean, description: Its replicas are being rebuilt on others.}
        draining: {type: boolean}
        unresponsive: {type: boolean, description: "It did not answer the root's leader just now, though gossip may still have it up."}
        degraded: {type: boolean, description: "It stalls, its disk is slow, or it is in a minority."}
        full: {type: boolean, description: Its disk has no space for records.}
        writeLoad: {type: integer, description: "The records that it writes a second, smoothed. A large record counts once for each KiB."}
        leads: {$ref: "#/components/schemas/Count", description: How many vnodes it leads.}
        highestFeatureLevel: {type: integer}
    Vnode:
      type: object
      description: It has only an id, a start and replicas if no leader answered.
      required: [id, start, replicas]
      properties:
        id: {type: integer}
        start: {type: number, description: "Where its arc begins on the ring, from 0 to 1."}
        replicas: {$ref: "#/components/schemas/Names"}
        leader: {type: string}
        term: {$ref: "#/components/schemas/Count"}
        topics: {type: integer}
        groups: {type: integer}
    ClusterProblem:
      type: object
      required: [problem, advice]
      properties:
        problem: {type: string}
        advice: {type: string}
    Drain:
      type: object
      required: [broker, state, vnodes, segments]
      properties:
        broker: {type: string}
        state: {type: string, enum: [serving, draining, drained, removing, absent]}
        vnodes: {type: integer, description: How many are still to be moved.}
        segments: {type: integer, description: How many are still to be moved.}
    Done: {type: object, properties: {}}
    Problem:
      type: object
      required: [type, title, status, detail, code, outcome]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: A sentence for people.}
        code:
          type: string
          enum: [BAD_REQUEST, INVALID_CURSOR, NO_SUCH_TOPIC, NO_SUCH_GROUP, UNKNOWN_MEMBER, CONFLICT, STALE_TERM, STALE_GENERATION, NOT_OWNER,
            CURSOR_EXPIRED, POSSIBLE_GAP, TOO_LARGE, OVERLOADED, UNSUPPORTED, UNAVAILABLE, MINORITY, NOT_INITIALIZED, WRONG_CLUSTER, DISK_FULL, UNAUTHENTICATED, FORBIDDEN]
        outcome:
          type: string
          enum: [refused, unknown]
          description: "`refused` if the request had no effect, for certain, and otherwise `unknown`."
