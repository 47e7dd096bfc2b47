"""The servers, each a process of its own, and what is done to them."""
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from wire import Wire

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sh(*words):
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


def is_ready(address):
    try:
        return DIRECT.open("http://%s:%d/readyz" % address, timeout=2).status == 200
    except OSError:
        return False


def tree(pid):
    found = [pid]
    for parent in found:
        for children in Path(f"/proc/{parent}/task").glob("*/children"):
            try:
                found += map(int, children.read_text().split())
            except OSError:
                pass
    return found


def is_patroni(pid):
    try:
        return b"python" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[0]
    except OSError:
        return False


class Node:
    """A process that is started again whenever it ends by itself, as a supervisor would."""

    def __init__(self, run, name, line, data):
        self.run, self.name, self.line, self.data = run, name, list(map(str, line)), data
        self.process, self.lock, self.environment = None, threading.RLock(), {}

    def start(self):
        with self.lock, open(self.run.root / "logs" / f"{self.name}.log", "a") as log:
            if not self.process:
                print(f"--- started at {self.run.now():.1f}", file=log, flush=True)
                self.process = subprocess.Popen(self.line, stdout=log, stderr=log, stdin=subprocess.DEVNULL, cwd="/",
                                                env=dict(os.environ, CIRCLESTORE=str(self.run.binary), **self.environment))

    def supervise(self):
        with self.lock:
            if self.process and self.process.poll() is not None:
                self.run.note("node-exit", node=self.name, code=self.process.returncode)
                self.process = None
                self.start()

    def signal(self, number):
        with self.lock:
            pids = tree(self.process.pid) if self.process else []
            for pid in pids:
                try:
                    os.kill(pid, number)
                except ProcessLookupError:
                    pass
            return pids

    def kill(self, gently=False):
        with self.lock:
            if not self.process:
                return
            if gently:
                self.process.terminate()
                try:
                    self.process.wait(15)
                except subprocess.TimeoutExpired:
                    pass
            if self.process.poll() is None:
                self.signal(signal.SIGSTOP)
                self.signal(signal.SIGSTOP)
                self.signal(signal.SIGKILL)
            self.process.wait()
            self.process = None

    def keep_disk(self):
        shutil.rmtree(f"{self.data}.old", ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, f"{self.data}.old"], stderr=subprocess.DEVNULL)

    def swap_disk(self, how):
        time.sleep(0.3)
        shutil.rmtree(self.data, ignore_errors=True)
        if how == "old" and os.path.exists(f"{self.data}.old"):
            sh("cp", "-a", "--sparse=always", f"{self.data}.old", self.data)


class Servers:
    def __init__(self, run):
        self.run, self.nodes, self.is_up = run, {}, True
        # An operator's order is lost with an embedded relay's folder, if it came after the last backup of that.
        self.new_folders = 0
        threading.Thread(target=self.supervise, daemon=True).start()

    def supervise(self):
        while self.is_up:
            time.sleep(1)
            for node in list(self.nodes.values()):
                node.supervise()

    def down(self):
        self.is_up = False
        for node in self.nodes.values():
            node.kill(gently=node.name.startswith("postgres"))

    def await_whole(self, seconds=180):
        began = time.monotonic()
        while (obstacle := self.obstacle()) and time.monotonic() < began + seconds:
            time.sleep(0.3)
        self.run.note("whole", waited=time.monotonic() - began, obstacle=obstacle)
        return not obstacle

    def transfer(self, *words):
        done = subprocess.run(list(map(str, [self.run.binary, "--json", *words])), capture_output=True, text=True)
        self.run.note("transfer", what=words[0], code=done.returncode, reply=(done.stdout + done.stderr)[-500:])
        return not done.returncode

    def restrict(self, *words: object) -> None:
        """Repeats an operator's `stores` command until the engines take it."""
        deadline = time.monotonic() + 180
        while (done := subprocess.run(list(map(str, [self.run.binary, "stores", *words, *self.logs()])), capture_output=True, text=True)).returncode:
            assert time.monotonic() < deadline, done.stderr
            time.sleep(0.5)

    def is_restricted(self, store: str) -> bool:
        """Whether an embedded relay's folder says so. A cluster never loses an operator's order."""
        if "--data" not in self.logs():
            return False
        done = subprocess.run(list(map(str, [self.run.binary, "--json", "stores", "list", *self.logs()])), capture_output=True, text=True)
        listed = [] if done.returncode else json.loads(done.stdout)["stores"]
        return any(it["store"] == store and (it["suspended"] or it["quota_bytes"]) for it in listed)

    def back_up(self):
        """Brings the last backup up to date, or starts a new one if the relays have trimmed past it."""
        folder = self.run.root / "data" / "backup"
        return self.transfer("backup", folder, *self.logs()) or shutil.rmtree(folder, ignore_errors=True) or self.transfer("backup", folder, *self.logs())

    def relay_from_backup(self, name, *flags):
        """Starts another relay, on a restore of a backup. Returns its address."""
        data = self.run.root / "data" / name
        backup, is_backed_up = self.run.root / "data" / "backup", self.back_up()
        # The relays go on running. This copy is only read, so it may pass for whole.
        (backup / "in-use").unlink(missing_ok=True)
        if is_backed_up and self.transfer("restore", backup, "--data", data, *flags):
            with socket.create_server(("127.0.0.1", 0)) as probe:
                address = probe.getsockname()
            self.nodes[name] = Node(self.run, name, [self.run.binary, "relay", "--data", data, "--listen", "%s:%d" % address], data)
            self.nodes[name].start()
            return address

    def outage(self, seconds):
        """A time in which nothing can be saved."""
        began = self.run.now()
        time.sleep(seconds)
        self.run.note("outage", began=began)

    def harm(self, nodes, how, seconds, is_outage=False, disks=()):
        self.run.note("fault", on="server", what=how, nodes=[it.name for it in nodes], disks=[(it.name, state) for it, state in disks])
        for node in nodes:
            node.signal(signal.SIGSTOP) if how == "pause" else node.kill(gently=how == "stop")
        for node, state in disks:
            node.keep_disk() if state == "copy" else node.swap_disk(state)
        self.outage(seconds) if is_outage else time.sleep(seconds)
        for node in nodes:
            node.signal(signal.SIGCONT) if how == "pause" else node.start()


class Embedded(Servers):
    def __init__(self, run, flags):
        super().__init__(run)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.relays = [probe.getsockname()]
        data = run.root / "data" / "relay"
        self.can_fill = run.disks.mount(data.parent)
        flags = flags + ["--mirror", run.root / "mirror"] * run.has_mirror
        self.relay = self.nodes["relay"] = Node(run, "relay", [run.binary, "relay", "--data", data, "--listen", "%s:%d" % self.relays[0], *flags], data)
        self.relay.environment = run.disks.environment(data, run.root / "relay")
        self.relay.start()

    def logs(self):
        return ["--data", self.relay.data]

    def obstacle(self):
        return None if is_ready(self.relays[0]) else "the relay is not ready"

    def restart_relays(self):
        self.harm([self.relay], "kill", 0.1)

    def tormentors(self):
        return [self.old_disk_control if self.run.control else self.torment]

    def torment(self, dice):
        disks = itertools.cycle(["copy", "empty", "old", "copy", "old"])
        while self.run.rest(dice.uniform(4, 16)):
            if self.run.has_mirror:
                self.harm([self.relay], "kill", 0.1, is_outage=True, disks=[(self.relay, next(disks))])
                if not self.run.rest(dice.uniform(1, 6)):
                    return
            how = dice.choice(["kill", "kill", "kill", "pause", "stop", "kill, and lose its snapshots", "kill" if self.run.has_mirror else "move by a backup", "failing syncs", "failing syncs"] + ["full disk"] * 2 * self.can_fill)
            if how == "full disk":
                self.run.note("fault", on="server", what=how, nodes=["relay"], disks=[])
                with self.run.disks.full(self.relay.data.parent, dice.choice([0, 64])):
                    time.sleep(dice.choice([1, 4, 8]))
                continue
            if how == "failing syncs":
                self.run.note("fault", on="server", what=how, nodes=["relay"], disks=[])
                with self.run.disks.failing(self.run.root / "relay"):
                    self.outage(dice.choice([0.3, 1, 4]))
                    if dice.random() < 0.5:
                        self.relay.kill()
                self.relay.start()
                continue
            if how.startswith("move"):
                self.back_up()
                self.relay.kill()
                if self.back_up():
                    shutil.rmtree(self.relay.data)
                    self.transfer("restore", self.run.root / "data" / "backup", "--data", self.relay.data, "--nothing-lost")
                    self.new_folders += 1
            if how.endswith("snapshots"):
                self.relay.kill()
                shutil.rmtree(self.relay.data / "snapshots", ignore_errors=True)
            self.harm([self.relay], how, dice.choice([0.1, 1, 3, 6]), is_outage=True)

    def old_disk_control(self, _):
        """A single relay has no peer to catch up from, so this loses saved writes, and the checker must say so."""
        for state in ("copy", "old"):
            self.run.rest(self.run.seconds / 3)
            self.harm([self.relay], "kill", 0.1, disks=[(self.relay, state)])


class Cluster(Servers):
    """Three machines, each a network namespace with an etcd, a PostgreSQL and a relay node. Cuts drop packets silently."""
    NOWHERE = "02:00:00:00:00:99"
    POSTGRES_USER = "circlestore"
    PORTS = {"relays": "7401", "etcd peers": "7404-7405", "etcd clients": "7402-7403", "postgres": "7406-7409"}

    def __init__(self, run, flags):
        super().__init__(run)
        self.program, self.config = run.node_program, run.root / "config"
        self.hosts = {m: f"10.9.0.{m}" for m in (1, 2, 3)}
        self.relays, self.spaces = [(host, 7400) for host in self.hosts.values()], {}
        # These machines have only a relay, which devices learn of by being sent there.
        self.all_hosts = self.hosts | {m: f"10.9.0.{m}" for m in (4, 5, 6) if run.redirects}
        self.relay_addresses = [(host, 7400) for host in self.all_hosts.values()]
        # A device follows directions to a plain connection only on loopback.
        urls = dict(zip(self.all_hosts, Wire(self.relay_addresses).urls)) if run.redirects else {}
        for line in ["link add br0 type bridge", "addr add 10.9.0.100/24 dev br0", "link set br0 up"]:
            sh("ip", *line.split())
        for m, host in self.all_hosts.items():
            self.spaces[m] = space = subprocess.Popen(["unshare", "--net", "sleep", "86400"])
            while os.readlink(f"/proc/{space.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            sh("ip", *f"link add m{m} type veth peer name eth0 netns {space.pid}".split())
            sh("ip", *f"link set m{m} master br0 up".split())
            for line in ["link set lo up", f"addr add {host}/24 dev eth0", "link set eth0 up",
                         f"neigh replace 10.9.0.99 lladdr {self.NOWHERE} dev eth0 nud permanent", "route add default via 10.9.0.99 table 100"]:
                self.ip(m, line)
        sh(self.program, "issue", self.config, *self.all_hosts.values())
        for kind in ("etcd", "postgres", "relay"):
            for m in self.all_hosts if kind == "relay" else self.hosts:
                name = f"{kind}-{m}"
                more = ["--", "--allow-create", "anyone", "--etcd-retention-ms", run.dice.choice([1000, 5000, 60000]), *flags] if kind == "relay" else []
                more += ["--url", urls[m], "--zone", "abc"[(m - 1) % 3], "--etcd-zones", "a,b,c"] if urls and kind == "relay" else []
                data = run.root / "data" / name
                self.nodes[name] = Node(run, name, [*self.inside(m), self.program, "run", self.config / name, data, *more], data)
        for node in self.of("etcd", "postgres"):
            node.start()
        # An operator repeats `found` if PostgreSQL has failed to start.
        deadline = time.monotonic() + 120
        while self.operator("status").returncode and time.monotonic() < deadline:
            self.operator("found")
            time.sleep(2)
        for node in self.of("relay"):
            node.start()

    def inside(self, m):
        return ["nsenter", f"--net=/proc/{self.spaces[m].pid}/ns/net"]

    def ip(self, m, line):
        sh(*self.inside(m), "ip", *line.split())

    def of(self, *kinds, machines=None):
        return [self.nodes[f"{kind}-{m}"] for kind in kinds for m in machines or (self.all_hosts if kind == "relay" else self.hosts)]

    def operator(self, command):
        return subprocess.run([self.program, command, self.config / "operator"], capture_output=True, text=True)

    def logs(self):
        identity, hosts = self.config / "operator", self.hosts.values()
        password = (self.config / "authority" / "postgres-password").read_text().strip()
        return ["--etcd", ",".join(f"https://{it}:7402" for it in hosts),
                "--postgres", f"postgresql://{self.POSTGRES_USER}:{password}@{','.join(f'{it}:7406' for it in hosts)}/circlestore?sslmode=require",
                "--cluster-ca", identity / "ca.pem", "--cluster-cert", identity / "cert.pem", "--cluster-key", identity / "key.pem"]

    def obstacle(self):
        status = self.operator("status")
        if status.returncode:
            return (status.stdout + status.stderr)[-1500:]
        return next((f"{it} is not ready" for it in self.relay_addresses if not is_ready(it) and not self.run.is_going()), None)

    def leaders(self, kind):
        """A line of the status has a node's name, its state, its position and its leader."""
        lines = [it.split() for it in self.operator("status").stdout.splitlines() if it.startswith(kind)]
        return [it[0] for it in lines if it[0] in it[1:4]]

    def leader(self, kind, dice):
        """Mostly the leader's machine, since that is where a fault hurts."""
        names = self.leaders(kind)
        return int(names[0][-1]) if names and dice.random() < 0.7 else dice.choice([1, 2, 3])

    def cut(self, what, rules, seconds):
        """Each rule is a machine, and the packets from it that are dropped."""
        self.run.note("fault", on="server", what=what, nodes=[f"{m}: {rule}" for m, rule in rules], disks=[])
        for verb in ("add", "del"):
            for m, rule in rules:
                self.ip(m, f"rule {verb} {rule} lookup 100")
            time.sleep(seconds if verb == "add" else 0)

    def hang_patroni(self):
        """The primary's PostgreSQL runs on, and nobody renews its lease. Another node must take over meanwhile."""
        for name in self.leaders("postgres")[:1]:
            hung = [pid for pid in tree(self.nodes[name].process.pid) if is_patroni(pid)]
            self.run.note("fault", on="server", what="hang Patroni", nodes=[name], disks=[], processes=len(hung))
            for pid in hung:
                os.kill(pid, signal.SIGSTOP)
            began = self.run.now()
            while not (done := bool(set(self.leaders("postgres")) - {name})) and self.run.now() < began + 90:
                time.sleep(0.5)
            self.run.note("failover", node=name, began=began, done=done, status=self.operator("status").stdout)
            time.sleep(2)
            self.nodes[name].signal(signal.SIGCONT)

    def restart_relays(self):
        self.harm(self.of("relay"), "kill", 0.1, disks=[(it, "empty") for it in self.of("relay")])

    def down(self):
        super().down()
        for space in self.spaces.values():
            space.kill()

    def tormentors(self):
        return [self.torment_relays, self.torment_engines]

    def note_redirects(self, node: Node) -> None:
        """Notes how many devices a relay has sent elsewhere since it started, to show that the run has reached that."""
        with suppress(OSError):
            text = DIRECT.open(f"http://{self.all_hosts[int(node.name[-1])]}:7400/metrics", timeout=1).read().decode()
            counts = re.findall(r"^circlestore_(?:redirected|moved)_total (\d+)", text, re.M)
            self.run.note("redirects", node=node.name, pid=node.process and node.process.pid, devices=sum(map(int, counts)))

    def torment_relays(self, dice):
        """Relays keep nothing, so any fault of theirs is within the cluster's limits, whatever else is going on."""
        while self.run.rest(dice.uniform(3, 14)):
            relays = dice.sample(self.of("relay"), dice.choice([1, 1, 1, 2, 2, 3]))
            for node in relays if self.run.redirects else ():
                self.note_redirects(node)
            self.harm(relays, dice.choice(["kill", "kill", "pause", "pause", "stop"]), dice.choice([0.2, 1, 3, 5]))

    def torment_engines(self, dice):
        """One fault at a time, of those that docs/operating/cluster.md says need no operator."""
        for m in self.hosts:
            for node in self.of("etcd", "postgres", machines=[m]):
                node.signal(signal.SIGSTOP)
                node.keep_disk()
                node.signal(signal.SIGCONT)
        assert self.leaders("etcd") and self.leaders("postgres"), "the status names no leader"
        self.hang_patroni()
        self.await_whole()
        while self.run.rest(dice.uniform(1, 5)):
            kind = dice.choice(["etcd", "postgres"])
            m, seconds = self.leader(kind, dice), dice.choice([0.5, 2, 4, 8])
            others = [it for it in self.hosts if it != m]
            node, machine = self.of(kind, machines=[m]), self.of("etcd", "postgres", "relay", machines=[m])
            state = dice.choice(["old", "old", "empty", "copy"])
            away = [(m, f"to {self.hosts[it]}") for it in others]
            back = [(it, f"to {self.hosts[m]}") for it in others]
            ports = dice.choice(list(self.PORTS))
            by_port = [(source, f"{rule} ipproto tcp {end} {self.PORTS[ports]}") for source, rule in away for end in ("sport", "dport")]
            dice.choice([
                lambda: self.harm(node, dice.choice(["kill", "pause"]), seconds),
                lambda: self.harm(machine, dice.choice(["kill", "pause"]), seconds),
                lambda: self.harm(node, "kill", seconds, disks=[(node[0], state)]),
                lambda: self.harm(node, "kill", seconds, disks=[(node[0], state)]),
                lambda: self.harm(machine, "kill", seconds, disks=[(it, state) for it in machine[:2]]),
                lambda: self.harm(list(self.nodes.values()), "kill", 2, True, disks=[(it, state) for it in machine[:2]]),
                lambda: self.harm(self.of("etcd", machines=[m, others[0]]), dice.choice(["kill", "pause"]), seconds, True),
                lambda: self.harm(self.of("postgres"), "kill", seconds, disks=[(self.nodes[f"postgres-{m}"], state)]),
                self.hang_patroni,
                lambda: self.cut("cut from the other machines", away + back, seconds + 2),
                lambda: self.cut("cut from everything", [(m, "to 10.9.0.0/24")], seconds + 2),
                lambda: self.cut("cut one way", dice.choice([away, back]), seconds + 2),
                lambda: self.cut("cut from one machine", away[:1] + back[:1], seconds + 2),
                lambda: self.cut(f"cut the ports of {ports}", by_port, seconds + 2),
            ])()
            if not self.await_whole():
                return
            if dice.random() < 0.15:
                self.back_up()
