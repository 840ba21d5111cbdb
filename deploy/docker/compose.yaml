# Three brokers and a Prometheus. From the top of an unpacked release:
#   docker compose -f deploy/docker/compose.yaml up -d --build
#   docker compose -f deploy/docker/compose.yaml exec keel-a keel cluster init --wait 1m    # once
# The brokers advertise names that only this network resolves, so from the host use the HTTP and gRPC APIs.
# They are on the same ports as in a dev cluster.
# They keep their continuity proofs in the host's /dev/shm, since a container's own is emptied at each restart.
x-broker: &broker
  build: {context: ../.., dockerfile: deploy/docker/Dockerfile}
  restart: unless-stopped
  # A broker takes up to 20 s to hand its work over.
  stop_grace_period: 30s

x-flags: &flags
  # For a trial on one machine: no TLS and no access tokens, with ports published only on loopback.
  KEEL_INSECURE: "true"
  KEEL_SEEDS: keel-a:7400,keel-b:7400,keel-c:7400

services:
  keel-a:
    <<: *broker
    environment: {<<: *flags, KEEL_ID: keel-a, KEEL_ADVERTISE: "keel-a:7400", KEEL_ZONE: a}
    volumes: ["a:/var/lib/keel", "/dev/shm:/dev/shm"]
    ports: ["127.0.0.1:7401:7401", "127.0.0.1:7500:7500"]
  keel-b:
    <<: *broker
    environment: {<<: *flags, KEEL_ID: keel-b, KEEL_ADVERTISE: "keel-b:7400", KEEL_ZONE: b}
    volumes: ["b:/var/lib/keel", "/dev/shm:/dev/shm"]
    ports: ["127.0.0.1:7403:7401", "127.0.0.1:7502:7500"]
  keel-c:
    <<: *broker
    environment: {<<: *flags, KEEL_ID: keel-c, KEEL_ADVERTISE: "keel-c:7400", KEEL_ZONE: c}
    volumes: ["c:/var/lib/keel", "/dev/shm:/dev/shm"]
    ports: ["127.0.0.1:7405:7401", "127.0.0.1:7504:7500"]
  prometheus:
    image: prom/prometheus
    volumes: ["../prometheus:/etc/prometheus:ro"]
    ports: ["127.0.0.1:9090:9090"]

volumes: {a: {}, b: {}, c: {}}
