"""A hostile client, revocations and new certificates, in a cluster with TLS and access tokens."""

import shutil
import socket
import subprocess
import sys
import time

import rig
from access import REVOKED_WITHIN
from clients import ROLES, TOPIC


class Security:
    """Needs what `Faults` does."""

    def launch_hostile(self):
        cluster, clients = self.cluster, self.clients
        cluster.create_topic("vault")
        (loot := cluster.dir / "loot").mkdir()
        shutil.copy(clients.token("stranger", *(
            f"{right}:{kind}:stranger*" for right, kind in
            (("produce", "topic"), ("consume", "topic"), ("admin", "topic"), ("consume", "group"), ("admin", "group")))), loot)
        hosts = ",".join(map(cluster.host, range(cluster.size)))
        command = [sys.executable, rig.HERE / "drivers/hostile.py", cluster.checkout / "bin/keel", hosts, TOPIC, loot]
        clients.run("hostile", "hostile", command, cluster.bootstrap)
        clients.launch("squatter", "squatting_producer")

    def revoke(self, broker, _):
        """Every kind of client is at work with the token. One broker misses the news, by a cut or by being down."""
        cluster, clients, token = self.cluster, self.clients, f"leaked{len(self.faults)}"
        file = clients.token(token, "produce:topic:*", "consume:topic:*", "consume:group:*", "describe:cluster")
        names = {f"{token}_{name}": role for name, role in ROLES.items() if "-" not in name}
        for name, role in names.items():
            clients.launch(name, role, token=file)
        clients.await_work(names)
        shutil.copy(file, cluster.dir / "loot")
        how = [cluster.cut, cluster.kill, lambda _: None][broker % 3]
        how(broker)
        cluster.keel("token", "revoke", token)
        self.facts.revoked.update(dict.fromkeys([token, *names], time.monotonic()))
        time.sleep(REVOKED_WITHIN + 6)
        cluster.heal()
        if how != cluster.kill:
            cluster.settle()
            cluster.kill(broker)
        cluster.launch(broker)
        cluster.settle()
        time.sleep(4)
        for name in names:
            clients.processes[name].kill()

    def new_token(self, broker, _):
        """A broker that is cut off has not heard of a token, and must not call it invalid."""
        self.cluster.cut(broker)
        file = self.clients.token(f"young{len(self.faults)}", f"describe:topic:{TOPIC}")

        def failure():
            return self.cluster.http(broker, "GET", f"/v1/topics/{TOPIC}", token_file=file).get("code")
        codes = [failure(), failure()]
        self.cluster.heal()
        self.cluster.settle()
        if not set(codes) <= {"UNAVAILABLE", "MINORITY"} or not rig.wait_until(lambda: not failure(), 10):
            self.complaints.append(f"A new token got {codes} during a cut, and {failure()} after it.")

    def rotate(self, *_):
        """Three rolling restarts replace the bootstrap token. The hostile client gets the old one."""
        cluster, name = self.cluster, f"retired{len(self.faults)}"
        rig.sh(cluster.checkout / "bin/keel", "token", "bootstrap", cluster.dir / name, capture_output=True)
        old, new = cluster.bootstrap.read_text(), (cluster.dir / name).read_text()
        for lines in (old + new, new + old, new):
            cluster.bootstraps.write_text(lines)
            for broker in range(cluster.size):
                self.stop(broker, 0)
                self.await_clean("a restart")
            cluster.bootstrap.write_text(new)
        self.facts.revoked[name] = 0
        (cluster.dir / "loot/draft").write_text(old)
        (cluster.dir / "loot/draft").rename(cluster.dir / f"loot/{name}.token")

    def renew(self, broker, _):
        """A broker must keep its certificate when the file is spoilt, and then take a new one."""
        cluster, host = self.cluster, self.cluster.host(broker)

        def served():
            found = set()
            for port in (rig.NATIVE, rig.HTTP, rig.GRPC, rig.KAFKA):
                with cluster.tls().wrap_socket(socket.create_connection((host, port), 5), server_hostname=host) as link:
                    found.add(link.getpeercert(True))
            return found
        time.sleep(3)  # It has read what the last turn made.
        old = served()
        (cluster.certs / f"broker-{host}.pem").write_text("No certificate.")
        time.sleep(5)
        if served() != old:
            self.complaints.append("A bad certificate was not ignored.")
        cluster.make_certs()
        if not rig.wait_until(lambda: time.sleep(0.5) or not served() & old, 10):
            self.complaints.append("A new certificate was not used within 10 s.")

    def audit(self):
        """Looks at what the brokers have left on their disks and in their logs, and at their safe default."""
        cluster = self.cluster
        secrets = cluster.dir / "secrets"
        secrets.write_text("".join(file.read_text().strip()[-24:] + "\n" for file in cluster.dir.glob("*.token")))
        logs = list(map(cluster.log_file, range(cluster.size)))
        found = subprocess.run(["grep", "-rlFf", secrets, *logs, *map(cluster.data, range(cluster.size))],
                               capture_output=True, text=True).stdout
        self.complaints += [f"A token's secret is in {file}." for file in found.split()]
        lines = [line for log in logs for line in log.read_text().splitlines() if "audit" in line]
        self.complaints += [f"The audit log never names the token {file.stem}." for file in cluster.dir.glob("*.token")
                            if not any(file.stem in line for line in lines)]
        exposed = cluster.spawn([cluster.checkout / "bin/keel", "broker", "--id", "exposed", "--data", cluster.data("exposed"),
                                 "--listen", f"{rig.CLIENT_HOST}:{rig.NATIVE}", "--seeds", f"{rig.CLIENT_HOST}:{rig.NATIVE}"],
                                stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        if not rig.wait_until(exposed.poll, 30) or b"--insecure" not in exposed.stderr.read():
            self.complaints.append("A broker beyond loopback was not refused for its lack of TLS and tokens.")
