"""A device for the conformance scenario. sdk/conformance/README.md says what it speaks."""

import base64
import json
import sys
import time

from circlestore import CirclestoreError, Device, FeedChange, begin_sign_in


def from_json(value):
    match value:
        case {"integer": digits}:
            return int(digits)
        case {"real": number}:
            return float(number)
        case {"blob": text}:
            return base64.b64decode(text)
    return value


def to_json(value):
    match value:
        case int():
            return {"integer": str(value)}
        case float():
            return {"real": value}
        case bytes():
            return {"blob": base64.b64encode(value).decode()}
    return value


def statement(request):
    return request["sql"], [from_json(value) for value in request["parameters"]]


def table(arrays):
    return [[to_json(value) for value in row] for row in arrays.rows]


def audit_actions(log):
    return [[entry.name, entry.error, *(it.change for it in entry.changes)] for entry in log.entries]


def told(change: FeedChange) -> list:
    rows = (change.before, change.after)
    return [change.table, *(row and {column: to_json(it) for column, it in row.items()} for row in rows)]


class Agent:
    def __init__(self, folder):
        self.folder, self.device, self.live = folder, None, None

    def answer(self, request):
        device = self.device
        match request:
            case {"call": "create", "relays": relays, "schema": schema, "user": user}:
                token = request.get("token")
                self.device = Device.create(self.folder, relays=relays, schema=schema, user=user, token=token)
            case {"call": "join", "code": code}:
                self.device = Device.join(self.folder, code)
            case {"call": "beginSignIn"}:
                self.attempt = begin_sign_in()
                return [self.attempt.nonce, self.attempt.approval_code]
            case {"call": "signIn", "service": service, "token": token}:
                self.device = Device.sign_in(self.folder, service, self.attempt, token)
            case {"call": "approveSignIn", "service": service, "code": code}:
                return device.approve_sign_in(service, code)
            case {"call": "open"}:
                self.device = Device.open(self.folder, online=False)
            case {"call": "setOnline", "online": online}:
                device.set_online(online)
            case {"call": "setOnScreen", "onScreen": on_screen}:
                device.set_on_screen(on_screen)
            case {"call": "sync"}:
                device.sync()
            case {"call": "query"}:
                return table(device.query_arrays(*statement(request)))
            case {"call": "execute"}:
                return device.execute(*statement(request)).write
            case {"call": "transaction", "statements": statements}:
                with device.transaction() as transaction:
                    for each in statements:
                        transaction.execute(*statement(each))
                return transaction.write
            case {"call": "watch", "sql": sql}:
                self.live = device.watch_arrays(sql)
            case {"call": "nextRows"}:
                return table(next(self.live))
            case {"call": "verdict", "id": write}:
                item = device.verdict(write)
                return {"state": item.state, "error": item.error}
            case {"call": "invite", "name": name}:
                invitation = device.invite(name)
                device.saved(invitation.id)
                return invitation.code
            case {"call": "createCircle", "name": name}:
                return device.create_circle(name)
            case {"call": "addMembers", "circle": circle, "users": users}:
                return device.add_members(circle, users)
            case {"call": "removeMembers", "circle": circle, "users": users}:
                return device.remove_members(circle, users)
            case {"call": "migrate", "ddl": ddl}:
                return device.migrate(ddl)
            case {"call": "log", "audience": audience, "table": name, "key": key}:
                return audit_actions(device.log(name, [from_json(value) for value in key], audience=audience))
            case {"call": "log", "audience": audience}:
                return audit_actions(device.roster_log(audience))
            case {"call": "feed", "name": name}:
                return [[it.cursor, it.kind, *map(told, it.changes)] for it in device.feed(name).batches]
            case {"call": "putFile", "content": content}:
                return device.put_file(base64.b64decode(content))
            case {"call": "readFile", "file": file, "offset": offset}:
                return base64.b64encode(device.read_file(file, offset)).decode()
            case {"call": "files"}:
                return [[it.file, it.state, str(it.local_bytes)] for it in device.files()]
            case {"call": "pinFile", "file": file}:
                device.pin_file(file)
            case {"call": "evictFile", "file": file}:
                return str(device.evict_file(file)).lower()
            case {"call": "ackFeed", "name": name, "cursor": cursor}:
                device.ack_feed(name, cursor)
            case {"call": "export", "file": file}:
                device.export(file)
            case {"call": "digests"}:
                return {audience: status.digest for audience, status in device.status().audiences.items()}
            case {"call": "timeCommits", "sql": sql, "count": count}:
                device.set_online(False)
                return [self.time_commit(sql, number) for number in range(count)]
            case {"call": call} if call != "ready":
                raise ValueError(f"there is no call {call}")

    def time_commit(self, sql, number):
        began = time.perf_counter()
        self.device.execute(sql, [str(number)])
        return (time.perf_counter() - began) * 1000


agent = Agent(sys.argv[1])
for line in sys.stdin:
    try:
        reply = {"value": agent.answer(json.loads(line))}
    except CirclestoreError as error:
        reply = {"error": error.name, "message": str(error)}
    print(json.dumps(reply), flush=True)
if agent.device:
    agent.device.close()
