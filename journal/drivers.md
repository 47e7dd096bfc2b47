# Drivers, and what a read costs

**The problem.** In an earlier experiment a read by primary key cost 3.5 times plain SQLite in Node, and 12 to 18 times in Python. ORMs make
many such reads. The target was twice the usual binding, for a read and for a commit.

**The cause** was not SQLite. Each call changed threads twice in Node and four times in Python, and Python packed each value for UniFFI in Python code.
The library also ran a second query before each, to learn whether another process had replaced the file.

## Decisions

- **Python runs SQL in a PyO3 module**, on the caller's thread. The same library exports UniFFI's functions, so all other calls and their types are still
  generated, and still shared with Kotlin and Swift. A whole SDK in PyO3 would have meant writing every record and event a second time. It was not built.
- **An event loop tries a query itself first.** It gives up if the device's lock is taken, if an earlier call is unfinished, or after about 10,000 of SQLite's
  instructions, and the query then runs on the device's thread. Running every query on the loop, as better-sqlite3 does, would freeze an app while the device folds.
- **The check for a replaced file comes after the query**, and only if SQLite's data version has changed. Reading that takes no system call.
- **A commit from Node or asyncio stays on the device's thread**, since it waits for the disk.
- **The DB-API collects changes to the schema**, and sends them as one migration. Sent one by one, Alembic's create, copy, drop and rename would let another
  device's write fall between the copy and the drop. The price is that an error in one of them is raised later, by the commit.
- **Drizzle's proxy driver is reused**, with one instance for each transaction. A single callback cannot tell a transaction's statements from another task's.

## Measured

`sdk/bench python typescript`, on 32 cores at a load of 30 to 45, with no encryption and a virtual disk. Each cell is a multiple of the usual binding's
time in the same run, with one figure for each run. `sqlite3` took 4.4 to 6.9 µs for a read, and better-sqlite3, with its statement prepared once, 3.3 to 5.0.

| | a read by primary key | a durable commit |
| --- | --- | --- |
| Python, `Device` | 0.9, 0.9 | 1.7, 1.0 |
| Python, DB-API | 1.2, 1.5 | 1.5, 1.2 |
| Python, asyncio | 1.1, 1.3 | **2.2**, 1.4 |
| Node | 1.5, 1.3, **2.5** | 1.2, 1.3, 1.3 |

Three more runs at 235af38 had a load of about 14. The disk was then quicker, at 0.3 ms for a plain commit, so changing threads counted for more.
**A commit from asyncio missed the target**, since it went through UniFFI and four changes of thread. Node was at about the target.

| | a read by primary key | a durable commit |
| --- | --- | --- |
| Python, `Device` | 0.6, 1.5, 1.1 | 1.5, 1.7, 1.5 |
| Python, DB-API | 0.8, **2.1**, 1.6 | 1.4, 1.9, 1.5 |
| Python, asyncio | 0.7, 1.8, 1.3 | **3.0, 2.6, 2.4** |
| Node | **2.3**, 1.3, **2.1** | 1.8, **2.4**, 1.7 |

### Without UniFFI for asyncio

The native module now queues asyncio's statements itself, and the device's thread wakes the loop through a socket. It therefore never waits for the interpreter's lock,
and Python has no second way to convert values. In Node a short query makes one promise where it made two, and copies its rows once less.

These runs had a load of 70 to 100, and a plain commit took 0.8 to 6 ms. **So they say little about a commit on a quick disk**, except that asyncio's now costs what the blocking one does.

| | a read by primary key | a durable commit |
| --- | --- | --- |
| Python, `Device` | 0.9, 0.9, 1.0 | **3.3**, 1.1, 0.9 |
| Python, DB-API | 1.3, 1.3, 1.5 | **2.3**, 1.0, 1.0 |
| Python, asyncio | 1.1, 1.1, 1.2 | **3.3**, 1.1, 1.0 |
| Node, before that change | **2.8, 2.8, 2.2** | 1.0, 1.0, 1.0 |
| Node | 2.0, 1.9, 2.0, 2.0, **2.5** | 1.2, 1.0, 1.7, 1.0, 1.3 |

On an idle machine at 05c5e6cb, where a plain commit took 0.21 to 0.27 ms, **every driver met its target in each of three runs.** They had no encryption, and a virtual disk.

| | a read by primary key | a durable commit |
| --- | --- | --- |
| Python, `Device` | 1.0, 1.0, 1.0 | 1.4, 1.3, 1.1 |
| Python, DB-API | 1.3, 1.4, 1.3 | 1.4, 1.3, 1.1 |
| Python, asyncio | 1.1, 1.1, 1.2 | 1.7, 1.8, 1.4 |
| Node | 1.8, 1.8, 1.8 | 1.4, 1.3, 1.2 |

## Wrong guesses

- **That a loop of queries could yield by sending one in 256 to the other thread.** On a busy machine that one cost more than the other 255 saved: asyncio's
  reads took 9.6 µs, and 5.5 to 7.5 µs once it yielded to the loop directly.
- **That Node could keep the JSON that commands use.** Writing and parsing the names of a four-column row, twice, cost about as much as the query. A read took 2.6 to 3.7 times
  better-sqlite3's time that way.
- **That one crate could be both a Rust library and a native one.** Cargo then compiles every dependency differently, and without link-time optimisation.
