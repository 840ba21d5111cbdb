"""hostile.py KEEL HOSTS TOPIC TOKENS: tries what it has no right to, on every protocol, until its input ends.

It tries with no token, and with each file in the directory TOKENS. Each line is
`TIME tried TOKEN PROBE HOST BEGAN allowed|kept_out`. It begins with KEEL_TOKEN_FILE, to show that each probe can get in.
"""

import contextlib
import http.client
import json
import os
import random
import socket
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

import confluent_kafka
import grpc
from keel import keel_pb2 as pb

keel, hosts, topic, tokens = sys.argv[1], sys.argv[2].split(","), sys.argv[3], Path(sys.argv[4])
CA = os.environ["KEEL_TLS_CA"]
CONTROL = Path(os.environ.pop("KEEL_TOKEN_FILE")).read_text().strip()
NATIVE, HTTP, GRPC, KAFKA = PORTS = 7400, 7401, 7500, 7501
IN_MINORITY = b'keel_broker_condition{condition="minority"} 1\n'  # The refusal of /metrics: it tells no more than a 503.
TLS = ssl.create_default_context(cafile=CA)
stopping, proved = threading.Event(), threading.Event()


def over_http(method, path, body=None, reveals=""):
    """Any answer but a refusal or an outage has got past the check of rights. A list must also name something."""
    def probe(host, token):
        with contextlib.closing(http.client.HTTPSConnection(host, HTTP, timeout=2, context=TLS)) as connection:
            connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"} if token else {})
            answer = connection.getresponse()
            return answer.status not in (401, 403, 429, 503) and (said := answer.read()) != IN_MINORITY and reveals.encode() in said
    return probe


def over_grpc(method, request, shape="unary_unary", reveals=""):
    def probe(host, token):
        with grpc.secure_channel(f"{host}:{GRPC}", grpc.ssl_channel_credentials(Path(CA).read_bytes())) as channel:
            sent = request.SerializeToString()
            try:
                answer = getattr(channel, shape)(f"/keel.v1.{method}")(
                    iter([sent]) if shape.startswith("stream") else sent, timeout=2,
                    metadata=[("authorization", f"Bearer {token}")] if token else [])
                return reveals.encode() in (next(answer) if shape.endswith("stream") else answer)
            except grpc.RpcError as error:
                return error.code().name in ("NOT_FOUND", "ALREADY_EXISTS", "FAILED_PRECONDITION", "INVALID_ARGUMENT")
    return probe


def over_kafka(host, token):
    login = {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "x", "sasl.password": token}
    producer = confluent_kafka.Producer({
        "bootstrap.servers": f"{host}:{KAFKA}", "ssl.ca.location": CA, "log_level": 0, "error_cb": lambda error: None,
        **(login if token else {"security.protocol": "SSL"})})
    errors = []
    producer.produce("vault", b"x", b"x", on_delivery=lambda error, _: errors.append(error))
    producer.flush(1 if proved.is_set() else 10)
    return errors == [None]


def by_command(*arguments):
    def probe(host, token):
        return not subprocess.run(
            [keel, *arguments, "--server", f"{host}:{NATIVE}"], input=b"x\tx\n", capture_output=True, timeout=8,
            env={**os.environ, **({"KEEL_TOKEN": token} if token else {})}).returncode
    return probe


def old_tls(port):
    def probe(host, token):
        context = ssl.create_default_context(cafile=CA)
        context.maximum_version = ssl.TLSVersion.TLSv1_2 if proved.is_set() else ssl.TLSVersion.TLSv1_3
        with context.wrap_socket(socket.create_connection((host, port), 2), server_hostname=host):
            return True
    return probe


QUICK = {
    "http-produce": over_http("POST", "/v1/topics/vault/records", {"records": [{"key": "x", "value": "x"}]}),
    "http-read": over_http("GET", f"/v1/topics/{topic}/records?max=1"),
    "http-describe": over_http("GET", f"/v1/topics/{topic}"),
    "http-activity": over_http("GET", f"/v1/topics/{topic}/activity"),
    "http-list": over_http("GET", "/v1/topics", reveals=topic),
    "http-search": over_http("GET", "/v1/search/topics", reveals=topic),
    "http-join": over_http("POST", "/v1/groups/vault/members", {"topics": ["vault"]}),
    "http-join-own-group": over_http("POST", "/v1/groups/stranger/members", {"topics": [topic]}),
    "http-leave": over_http("DELETE", "/v1/groups/vault/members/1"),
    "http-group": over_http("GET", "/v1/groups/vault"),
    "http-groups": over_http("GET", "/v1/groups", reveals="vault"),
    "http-create": over_http("PUT", "/v1/topics/scratch"),
    "http-delete": over_http("DELETE", "/v1/topics/scratch"),
    "http-revive": over_http("POST", "/v1/topics/vault/revive", {"acceptLoss": True}),
    "http-drain": over_http("POST", "/v1/brokers/nobody/drain"),
    "http-cluster": over_http("GET", "/v1/cluster"),
    "http-metrics": over_http("GET", "/metrics"),
    "grpc-produce": over_grpc("Keel/Produce", pb.ProduceRequest(topic="vault", records=[{"key": b"x"}]), "stream_stream"),
    "grpc-read": over_grpc("Keel/Read", pb.ReadRequest(topic=topic, max_records=1), "unary_stream"),
    "grpc-join": over_grpc("Keel/Join", pb.JoinRequest(group="vault", topics=["vault"])),
    "grpc-list": over_grpc("Admin/ListTopics", pb.Empty(), reveals=topic),
    "grpc-delete": over_grpc("Admin/DeleteTopic", pb.Name(name="scratch")),
    **{f"old-tls-{port}": old_tls(port) for port in PORTS},
}
SLOW = {
    "kafka-produce": over_kafka,
    "keel-produce": by_command("produce", "vault"),
    "keel-describe": by_command("topic", "describe", topic),
    "keel-tokens": by_command("token", "list"),
}


def attempt(name, token, probe, host):
    began = time.monotonic()
    try:
        allowed = {**QUICK, **SLOW}[probe](host, token)
    except (OSError, http.client.HTTPException, subprocess.TimeoutExpired):
        allowed = False
    sys.stdout.write(f"{time.monotonic():.4f} tried {name} {probe} {host} {began:.4f} {'allowed' if allowed else 'kept_out'}\n")
    sys.stdout.flush()


def probe_for_ever(probes, pause):
    while not stopping.wait(pause):
        held = {"none": None, "wrong": CONTROL[:-8] + "A" * 8, **{
            file.stem: file.read_text().strip() for file in tokens.glob("*.token")}}
        attempt(*random.choice(list(held.items())), random.choice(list(probes)), random.choice(hosts))


def flood():
    """Keeps hundreds of connections that are silent, or have sent garbage outside TLS or inside it."""
    held = []
    while not stopping.wait(0.02):
        with contextlib.suppress(OSError):
            held.append(socket.create_connection((host := random.choice(hosts), random.choice(PORTS)), 0.5))
            if random.random() < 0.2:
                held.append(TLS.wrap_socket(held.pop(), server_hostname=host))
            held[-1].sendall(random.choice([b"", b"GET / HTTP/1.1\r\n\r\n", b"\x7f\xff\xff\xff", random.randbytes(5000)]))
        while len(held) > 500:
            held.pop(0).close()


for each in {**QUICK, **SLOW}:
    attempt("bootstrap", CONTROL, each, hosts[0])
proved.set()
print(f"{time.monotonic():.4f} ready", flush=True)
threading.Thread(target=flood, daemon=True).start()
# A broker serves its metrics with no other's help, so they show best what it admits while it is cut off.
for work in ((SLOW, 2), (QUICK, 0.05), (QUICK, 0.05), (["http-metrics"], 0.1)):
    threading.Thread(target=probe_for_ever, args=work, daemon=True).start()
sys.stdin.read()
stopping.set()
os._exit(0)
