# Tabs that hand over, and live queries that skip

## The problem

Eight of nine outside cases about apps failed at 7a2b6cb9. A slow screen drew rows that were 61 s old, and its process grew by 388 MB. A frozen tab kept the owner's lock, so a new tab hung.
A hand-over needed the network. The worker did not start from another origin, or under the development server of Vite 7.

## Starting a worker

Three of those have one cause: the worker and the core were fetched by URL at the moment of need.

| option | why not |
| --- | --- |
| Every tab starts a spare worker when it opens. | It covers one hand-over. A lone tab that is frozen twice while offline has no spare left. |
| Always start the worker from a blob. | A policy of `worker-src 'self'` forbids it, and such a worker inherits the page's policy. Apps that work today would break. |
| Compile the core in the page. | A page's policy often lacks `wasm-unsafe-eval`, where its worker has no policy. |
| **The first worker compiles the core and gives the module to the page, which also has the worker's source. It tries the file, then a blob.** | Chosen. The worker's script is downloaded twice. |

Vite 6 and 7 copy a package's scripts to `.vite/deps` and leave the WebAssembly behind. A static `?url` import mends that, and breaks esbuild. A guessed path fails in a workspace.
So a copy that finds itself there asks the server for `circlestore/core.wasm`.

A tab that freezes now ends its worker as a crash would. The owner's own writes had no receipts, since a tab could not outlive its worker. Now it can, so all writes have one. Their cost was not timed.
Safari sends no `freeze` event, and taking the lock by force would not free the files.

## Live queries

Results queue up in the host's message queue, which the core cannot see. So the SDK skips there, without parsing what it skips.

A burst of writes is the reverse: the core runs each query after each commit, and only the SDK knows that more calls wait. A pause that the SDK starts and ends would last for ever
if its tab died. So each write only says whether another follows, any other command ends the pause, and the owner ends it after half a second.

## Not done

The download is 2.25 MB with Brotli, against a target of 1.2. The guide had claimed 1.16.
No one part is to blame. Of 7.7 MB of code, SQLite has 1.0, the standard library's b-trees 0.8, syncing 0.7, its sorts 0.6 and schemas 0.6.
