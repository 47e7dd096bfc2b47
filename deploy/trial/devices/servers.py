#!/usr/bin/env python3
"""Keeps one machine's three nodes running, and harms them on a timetable that all three machines share.

    servers.py NODE-PROGRAM CONFIG MACHINE DATA LOGS BEGIN [RELAY-FLAG...]

CIRCLESTORE in the environment names the relay's program. With UPGRADE=NEW-PROGRAM the relays move to that one, a machine at a time.
With RESTORE=1 the cluster is backed up, lost and restored, for restore.py.
"""
import json, os, shutil, signal, socket, subprocess, sys, time

PROGRAM, CONFIG, MACHINE, DATA, LOGS, BEGIN = *sys.argv[1:6], int(sys.argv[6])
running = {}


def start(kind):
    identity = f"{CONFIG}/{kind}-{MACHINE}"
    flags = ["--", "--etcd-retention-ms=1000", "--tls-cert", f"{identity}/cert.pem", "--tls-key", f"{identity}/key.pem",
             "--create-token-file", f"{identity}/create-token", *sys.argv[7:]] if kind == "relay" else []
    environment = dict(os.environ)
    if flags and "UPGRADE" in environment and time.time() > BEGIN + 40 * int(MACHINE):
        environment["CIRCLESTORE"] = environment["UPGRADE"]
        flags.append("--convert-after=15s")
    log = open(f"{LOGS}/{kind}.log", "a")
    running[kind] = subprocess.Popen([PROGRAM, "run", identity, f"{DATA}/{kind}", *flags], stdout=log, stderr=log, env=environment)


def wait_until(moment):
    while time.time() < moment:
        for kind, process in running.items():
            if moment - time.time() > 0.5 and process.poll() is not None:
                print(time.time(), kind, "ended by itself", process.returncode, flush=True)
                time.sleep(0.4)
                start(kind)
        time.sleep(max(0, min(0.2, moment - time.time())))


def copy_logs(verb):
    operator = f"{CONFIG}/operator"
    subprocess.run([os.environ["CIRCLESTORE"], verb, f"{DATA}/backup", "--etcd", ",".join(f"https://{host}:{port + 2}" for host, port in addresses()),
                    "--postgres", "postgresql://circlestore:%s@%s/circlestore?sslmode=require" % (
                        open(f"{operator}/postgres-password").read().strip(), ",".join(f"{host}:{port + 6}" for host, port in addresses())),
                    "--cluster-ca", f"{operator}/ca.pem", "--cluster-cert", f"{operator}/cert.pem", "--cluster-key", f"{operator}/key.pem"], check=True)


def addresses():
    return [(it["host"], it["first_port"]) for it in json.load(open(f"{CONFIG}/operator/cluster.json"))["machines"]]


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(address) == 0


def lose_and_restore():
    """All nine disks are lost. The first machine founds a new cluster and restores the backup, and only then do the relays start."""
    for kind in ("relay", "etcd", "postgres"):
        running[kind].kill()
        running.pop(kind).wait()
    time.sleep(3)
    for kind in ("relay", "etcd", "postgres"):
        shutil.rmtree(f"{DATA}/{kind}", ignore_errors=True)
    start("etcd")
    start("postgres")
    if MACHINE == "1":
        for verb in ("found", "status"):
            while subprocess.run([PROGRAM, verb, f"{CONFIG}/operator"], capture_output=True).returncode:
                time.sleep(0.5)
        copy_logs("restore")
    while MACHINE != "1" and not is_listening(addresses()[0]):
        time.sleep(0.2)
    start("relay")


def harm(kind, how):
    if kind == "cluster":
        return copy_logs("backup") if how == "backup" else lose_and_restore()
    process, disk = running[kind], f"{DATA}/{kind}"
    if how == "pause":
        process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        return process.send_signal(signal.SIGCONT)
    process.kill()
    process.wait()
    time.sleep(2)
    if how in ("empty", "old"):
        shutil.rmtree(disk, ignore_errors=True)
    if how == "old":
        os.rename(disk + ".old", disk)
    if how == "copy":
        subprocess.run(["cp", "-a", disk, disk + ".old"])
    start(kind)


TIMETABLE = [
    ("1", "relay", "kill"), ("2", "etcd", "copy"), ("3", "postgres", "copy"), ("2", "relay", "kill"), ("3", "relay", "kill"),
    ("1", "relay", "pause"), ("123", "relay", "kill"), ("1", "postgres", "empty"), ("2", "relay", "pause"), ("1", "etcd", "empty"),
    ("123", "relay", "empty"), ("3", "relay", "pause"), ("2", "etcd", "old"), ("12", "relay", "kill"), ("3", "postgres", "old"),
    ("23", "relay", "kill"), ("3", "etcd", "pause"), ("123", "relay", "kill"), ("13", "relay", "kill"), ("123", "relay", "kill"),
]
if "RESTORE" in os.environ:
    TIMETABLE = [("1", "cluster", "backup"), TIMETABLE[3], TIMETABLE[5], ("", "", ""), ("123", "cluster", "lose"), ("", "", "")] + [
        (machines, "relay", how) for machines, how in [("123", "kill"), ("2", "pause"), ("13", "kill"), ("123", "kill"), ("1", "pause")]]
for kind in ("etcd", "postgres", "relay"):
    start(kind)
for turn, (machines, kind, how) in enumerate(TIMETABLE):
    moment = BEGIN + 10 * turn
    if MACHINE in machines and time.time() < moment:
        wait_until(moment)
        print(time.time(), kind, how, flush=True)
        harm(kind, how)
wait_until(float("inf"))
