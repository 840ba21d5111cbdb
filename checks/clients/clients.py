"""The clients' processes, each with an address of its own, and in a secure cluster a token of its own."""

import subprocess
import sys
import time

import history
import rig

TOPIC = "arrivals"
SIDE_TOPICS = [f"side{number}" for number in range(6)]  # Of one range each, so that an outage spares some.
GROUPS = {"python_group": "python_member", "node_group": "node_member", "java_group": "java_member",
          "java_handlers": "java_subscriber"}
ROLES = {
    **{kind: f"{kind}_producer" for kind in ("java", "python", "node", "http", "rdkafka", "kafka")},
    **{f"{kind}_reader": f"{kind}_reader" for kind in ("java", "python", "node")},
    **{f"{group}-{number}": role for group, role in GROUPS.items() for number in (1, 2)},
}
PORTS = {"java": rig.NATIVE, "python": rig.GRPC, "node": rig.GRPC, "http": rig.HTTP, "squatting": rig.HTTP,
         "rdkafka": rig.KAFKA, "kafka": rig.KAFKA}


class Clients:
    def __init__(self, cluster):
        self.cluster, self.roles, self.processes, self.launched = cluster, {}, {}, {}

    def launch(self, name, role, topic=TOPIC, token=None):
        cluster, kind = self.cluster, role.partition("_")[0]
        arguments = [role, cluster.addresses(PORTS[kind]), topic, name]
        if kind == "node":
            command = ["node", rig.HERE / "drivers/driver.mjs", *arguments]
        elif kind in ("java", "kafka"):
            command = cluster.java(rig.HERE / "drivers/Driver.java", *arguments)
        else:
            command = [sys.executable, rig.HERE / "drivers/driver.py", *arguments]
        if cluster.secure and not token:
            right = "produce" if role.endswith("producer") else "consume"
            token = self.token(name.partition("-")[0], *(f"{right}:topic:{each}" for each in topic.split(",")),
                               *[f"consume:group:{name.partition('-')[0]}"] * ("-" in name))
        self.run(name, role, command, token)

    def run(self, name, role, command, token):
        self.cluster.add_place(name)
        self.launched[name] = time.monotonic()
        with open(self.log(name), "w") as log, open(self.log(name).with_suffix(".err"), "w") as errors:
            self.roles[name], self.processes[name] = role, self.cluster.spawn(
                self.cluster.enter(name) + command, stdin=subprocess.PIPE, stdout=log, stderr=errors, bufsize=0,
                env=self.cluster.environment(token))

    def token(self, name, *rights):
        """Gives the file of the token with that name, which is made if need be."""
        file = self.cluster.dir / f"{name}.token"
        if not file.exists():
            file.write_text(self.cluster.keel("token", "create", name, *(f"--allow={right}" for right in rights)))
        return file

    def log(self, name):
        return self.cluster.dir / f"{name}.events"

    def histories(self, kind: str = "") -> dict[str, tuple[str, list]]:
        """Each client's role and events so far."""
        return {name: (role, history.load(self.log(name))) for name, role in self.roles.items() if role.endswith(kind)}

    def running(self, prefix=""):
        return [name for name, process in self.processes.items() if name.startswith(prefix) and process.poll() is None]

    def slow_down(self, name, seconds, each):
        self.processes[name].stdin.write(f"slow {seconds} {each}\n".encode())

    def await_work(self, names):
        def works(name):
            text = self.log(name).read_text()
            return " ok " in text or " got " in text or " ready" in text
        for name in names:
            if not rig.wait_until(lambda: works(name), 90):
                raise TimeoutError(f"{name} did not start: {self.last_words(name)}")

    def last_words(self, name):
        return self.log(name).with_suffix(".err").read_text()[-600:]

    def finish(self, kinds):
        """Gives the names of the clients that do not end by themselves."""
        chosen = [name for name in self.running() if self.roles[name].endswith(kinds)]
        for name in chosen:
            self.processes[name].stdin.close()
        rig.wait_until(lambda: not set(chosen) & set(self.running()), 120)
        return [name for name in chosen if self.processes[name].poll() != 0]

    def await_quiet(self):
        sizes = None
        for _ in range(10):
            sizes, before = [self.log(name).stat().st_size for name in self.roles], sizes
            if sizes == before:
                return
            time.sleep(13)  # Longer than a dead member's session.
