"""Runs real devices through the command line, and records every call. record.py and restore.py give them their roles."""
import contextlib, hashlib, json, os, random, re, shutil, signal, sqlite3, subprocess, sys, threading, time, traceback, uuid
from collections import Counter

PROGRAM, RELAYS, FOLDERS, RECORD, UNTIL = *sys.argv[1:5], float(sys.argv[5])
POWER = "--power" in sys.argv
SCALE = float(os.environ.get("SCALE", 1))
NEW_PROGRAM, *times = os.environ.get("UPGRADE", ",0,0").split(",")
UPDATES_FROM, UPDATES_TO = map(float, times)
# The others have a key. A search of the bytes for a secret would prove nothing in an encrypted folder.
PLAIN = ("s4", "r4", "q3", "d2", "awake", "asleep", "away", "guest", "lost", "dozer", "invited", "gone", "shut", "plain")
record_file = os.open(RECORD, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
SOCKETS = shutil.ignore_patterns("*.listener", "*.doorbell", "*.new")
followers, syncs = {}, set()
# A page file does not show its staging copy, so these are the devices whose latest sync has logged that it has one.
staging = set()
# In a mixed fleet: the devices whose app is new, those that are kept old, and each device's calls that are under way.
updated, held_back, calls, gates = set(), set(), Counter(), {}
LOG = dict(os.environ, RUST_LOG="circlestore=info,circlestore::sync::receive::snapshots=debug")


def note(kind, device, /, **fields):
    """Appends one line to the record, in one system call so that threads cannot mix theirs."""
    os.write(record_file, (json.dumps(dict(fields, t=time.time(), kind=kind, device=device)) + "\n").encode())


def going():
    return time.time() < UNTIL


def rest(seconds):
    time.sleep(max(0, min(seconds, UNTIL - time.time())))


def folder(device):
    return os.path.join(FOLDERS, device)


def command(device, *words):
    key = [] if device.startswith(PLAIN) else ["--key-file", folder("key")]
    return [NEW_PROGRAM if device.removesuffix("-copy") in updated else PROGRAM, "--json", "-C", folder(device), *key, *words]


def is_due_for_update(device):
    if not NEW_PROGRAM or device in updated or device in held_back or device.endswith("-copy"):
        return False
    # Devices that come and go are updated together, since an old app cannot use a new one's paper key.
    share = 0.5 if device.startswith(("lost", "found", "again")) else random.Random(device).random()
    is_syncing = any(it.device == device and it.is_running() and it is not followers.get(device) for it in list(syncs))
    return time.time() > UPDATES_FROM + share * (UPDATES_TO - UPDATES_FROM) and not is_syncing


def update(device):
    """Replaces the app, and kills the new one at about the time when it converts the folder."""
    follower = followers.get(device)
    if follower:
        follower.kill()
    updated.add(device)
    if os.path.exists(folder(device)):
        note("updated", device, in_load=has_staging_copy(device))
        for life in (0.004, 0.008, 0.016):
            process = subprocess.Popen(command(device, "status"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(random.uniform(life, 2 * life))
            process.kill()
            process.wait()
    if follower:
        followers[device] = Syncing(device, *follower.words)


@contextlib.contextmanager
def app(device):
    """Surrounds each use of a device, since all the processes that share a folder must be updated together."""
    gate = gates.setdefault(device, threading.Condition())
    with gate:
        gate.wait_for(lambda: calls[device] == 0 or not is_due_for_update(device))
        if calls[device] == 0 and is_due_for_update(device):
            update(device)
            gate.notify_all()
        calls[device] += 1
    try:
        yield
    finally:
        with gate:
            calls[device] -= 1
            gate.notify_all()


def run(device, *words):
    with app(device):
        ran = subprocess.run(command(device, *words), capture_output=True, text=True, env=LOG)
    note_snapshots(device, ran.stderr)
    return ran


def note_snapshots(device, log):
    for audience in re.findall(r"a roster starts from a snapshot.*?audience\W+(?:\d+m\W*)*(\w+)", log):
        note("snapshot", device, of="the store" if audience == "store" else "a circle")


def call(device, *words, expecting=None):
    ran = run(device, *words)
    try:
        reply = json.loads(ran.stdout)
    except ValueError:
        reply = {"error": "Crashed", "message": f"{ran.returncode} {ran.stderr[-600:]}"}
    if reply.get("error", expecting) != expecting:
        note("error", device, words=[it[:80] for it in words], **reply)
    return reply


def insist(device, *words):
    """Repeats a command until it succeeds, for longer than any fault lasts."""
    began = time.time()
    while "error" in (reply := call(device, *words)):
        assert time.time() < began + 150, (device, words, reply)
        time.sleep(0.3)
    return reply


def rows(device, sql):
    return call(device, "sql", "--arrays", sql).get("rows")


class Syncing:
    """A syncing process, whose events go into the record."""
    def __init__(self, device, *words):
        self.device, self.words, self.saved, self.errors = device, words, 0, set()
        with app(device):
            staging.discard(device)
            self.process = subprocess.Popen(command(device, *words), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, env=LOG)
            syncs.add(self)
        self.reader = threading.Thread(target=self.read)
        self.reader.start()

    def read(self):
        for line in self.process.stderr:
            if '"decided"' in line or '"loading"' in line:
                continue
            if re.match(r"\S+ +(DEBUG|INFO|WARN) ", line):
                note_snapshots(self.device, line)
                if re.search("resumes in its staging copy|staging copy has been made", line):
                    staging.add(self.device)
                elif re.search("staging copy (has been switched in|is given up)", line):
                    staging.discard(self.device)
                elif " WARN " in line:
                    note("warning", self.device, message=line)
                continue
            try:
                event = json.loads(line)
            except ValueError:
                event = {"event": "text", "message": line}
            self.saved += event.get("state") == "saved"
            self.errors.add(event.get("error"))
            note("event", self.device, saved_so_far=self.saved, **event)
        if self.process.wait() not in (0, -signal.SIGKILL):
            note("error", self.device, error="Ended", message=str(self.process.returncode))
        syncs.discard(self)

    def is_running(self):
        return self.process.poll() is None

    def kill(self):
        self.process.kill()
        self.reader.join()


def follow(device, *flags):
    followers[device] = Syncing(device, "sync", "--follow", *flags)


def commit(device, shape, sql, expecting=None, **fields):
    """Makes a write in which TOKEN stands for a new random text, by which the judge finds its rows."""
    token = uuid.uuid4().hex
    note("intent", device, token=token, shape=shape, **fields)
    reply = call(device, "sql", sql.replace("TOKEN", token), expecting=expecting)
    note("commit", device, token=token, write=reply.get("write"), error=reply.get("error"))
    return token


def has_staging_copy(device):
    if not device.startswith(PLAIN):
        return device in staging
    return sum(bool(re.fullmatch(r"circlestore\.db(\.\d+)?", it)) for it in os.listdir(folder(device))) > 1


def pending(device):
    return call(device, "status").get("pending")


def holds(device, text):
    """Whether the text is anywhere in the bytes of the device's files."""
    paths = [os.path.join(folder(device), it) for it in os.listdir(folder(device))]
    return subprocess.run(["grep", "-qsF", "-D", "skip", text, *paths]).returncode == 0


def waited_for(condition):
    began = time.time()
    while not condition():
        if time.time() > began + 150:
            return None
        time.sleep(0.2)
    return time.time() - began


def inspect(device):
    """What another SQLite finds wrong with a copy of the device's file, such as an index that disagrees with its table."""
    copy = device + "-copy"
    shutil.rmtree(folder(copy), ignore_errors=True)
    shutil.copytree(folder(device), folder(copy), ignore=SOCKETS)
    if not device.startswith(PLAIN):
        call(copy, "rekey", "--decrypt")
    faults = []
    for name in [it for it in os.listdir(folder(copy)) if re.fullmatch(r"circlestore\.db(\.\d+)?", it)] or ["missing"]:
        database = sqlite3.connect(f"file:{folder(copy)}/{name}?mode=rw", uri=True)
        faults += [it for it, in database.execute("PRAGMA integrity_check(3)") if it != "ok"]
        database.close()
    shutil.rmtree(folder(copy))
    return faults


def interrupt(device, what, words, is_inside=lambda: True, within=0.0):
    """Kills a command a moment after it has got inside some work. With --power, it may instead be frozen there until the power fails."""
    with app(device):
        interrupt_process(device, what, subprocess.Popen(command(device, *words), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL),
                          is_inside, within)


def interrupt_process(device, what, process, is_inside, within):
    while process.poll() is None and not is_inside():
        time.sleep(0.001)
    time.sleep(random.uniform(0, within))
    process.send_signal(signal.SIGSTOP)
    if process.poll() is None and is_inside():
        if POWER and random.random() < 0.5:
            note("frozen", device, in_load=True, what=what)
            rest(45)
            note("thawed", device)
        note("interrupted", device, what=what)
    process.kill()
    process.wait()


def in_steps(name, *steps):
    """Goes through the steps again and again. After a loss of power it repeats the one that it was in, which may be interrupted anew."""
    path = f"{RECORD}.{name}"
    state = json.load(open(path)) if os.path.exists(path) else {"step": 0}
    while going() or state["step"]:
        steps[state["step"]](state)
        state["step"] = (state["step"] + 1) % len(steps)
        with open(path + ".next", "w") as file:
            json.dump(state, file)
        os.rename(path + ".next", path)


def guarded(role, device):
    try:
        role(device)
    except Exception:
        note("stuck", device, message=traceback.format_exc()[-900:])


def together(jobs):
    threads = [threading.Thread(target=guarded, args=job) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def make_key():
    with open(folder("key"), "wb") as file:
        file.write(os.urandom(32))
        file.flush()
        os.fsync(file.fileno())


def hash_of_rows(device, table):
    """A hash that owes nothing to the library's own digests."""
    # Parsing so many rows would take minutes, so their text is sorted as it is.
    text = re.fullmatch(r'.*?"rows":\[\[?(.*?)\]?\],"write":null}\n', run(device, "sql", "--arrays", f"SELECT * FROM {table}").stdout)[1]
    return hashlib.sha256("\n".join(sorted(text.split("],["))).encode()).hexdigest()
