"""An app that uses the Python SDK. It syncs, watches a query, and commits each script that it is sent. It records what `saved` and `verdict` answer."""
import asyncio
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "sdk/python"))
from circlestore import CirclestoreError
from circlestore.aio import Device

given = json.loads(sys.argv[1])
root, phone = Path(given["root"]), given["phone"]
record = os.open(root / "record.jsonl", os.O_WRONLY | os.O_APPEND)


def now():
    return time.monotonic() - given["began"]


def note(kind, **fields):
    os.write(record, (json.dumps({"t": now(), "kind": kind, "phone": phone, **fields}) + "\n").encode())


async def await_answer(call, name, write):
    began = now()
    try:
        item = await call(write)
        note("answer", call=name, id=write, state=item.state, error=item.error)
    except CirclestoreError as error:
        note("error", began=began, words=[name, write], error=error.name, message=str(error))


async def watch(device):
    with open(root / "watches" / phone, "a") as out:
        results = device.watch_arrays(given["watched"])
        while True:
            try:
                print(json.dumps({"rows": (await anext(results)).rows}), file=out, flush=True)
            except CirclestoreError as error:
                print(json.dumps({"error": error.name}), file=out, flush=True)


async def commit(device, script, strict):
    try:
        async with device.transaction(strict=strict) as transaction:
            result = await transaction.query_arrays(script)
        return {"rows": result.rows, "write": transaction.write}
    except CirclestoreError as error:
        return {"error": error.name, "message": str(error)}


async def main():
    key = {"key": bytes.fromhex((root / "key").read_text())} if given["keyed"] else {}
    try:
        device = await Device.open(root / "devices" / phone, **key)
    except CirclestoreError as error:
        print(json.dumps({"error": error.name, "message": str(error)}), flush=True)
        sys.exit(1)
    tasks = [asyncio.create_task(watch(device))]
    while line := await asyncio.to_thread(sys.stdin.readline):
        reply = await commit(device, **json.loads(line))
        print(json.dumps(reply), flush=True)
        if write := reply.get("write"):
            tasks += [asyncio.create_task(await_answer(getattr(device, name), name, write)) for name in ("saved", "verdict")]


asyncio.run(main())
