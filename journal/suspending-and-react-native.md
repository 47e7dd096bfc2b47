# Suspending on a phone, and React Native

## Polling

Every iOS folder is too deep for a socket's path, so a resting device woke 398 times in 10 s. With `/proc` hidden on Linux it now wakes 0 times.

| option | outcome |
| --- | --- |
| kqueue | Not built: nothing here could run it. |
| `sole_process` in the SDKs | Not built: the default would still poll. |
| A named pipe, where a socket fails | Chosen. It does not rely on a pipe's end-of-file, so a timer runs while another process is in a commit. |

## Locks

| option | outcome |
| --- | --- |
| Tell apps to close | Every live query and screen would have to start again. |
| `suspend()` and `resume()`, with calls failing between | A write from a timer in the background would fail. |
| No lock between calls, when off screen and not following | Chosen. It reuses the way a full disk closes the connection after each use. An encrypted folder keeps its connection, which locks nothing when idle. |

Without the folder's lock another process can erase it or change its key. A marker file, which those delete, makes the dormant handle fail in place of writing to dead files.

## React Native

Node's request loop moved to `JsonDevice`, and its TypeScript half to `NativeHost`, so both runtimes share them. The key stores' files are copied from the Kotlin
and Swift SDKs at build time. The rule for when to make a key is now in three languages, a few lines each.

Wrong guesses: Metro writes `Platform.OS` into the bundle, so a test cannot change it. Metro refuses the dynamic `import` in Kysely 0.28.
Maven had no `react-android` 0.88, so the C++ is compiled against the npm package's headers, with the one that needs Folly left empty.

Not done: the browser's download size, and sorting in batches on Android, where a load sorts in memory.
