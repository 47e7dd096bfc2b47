# admitted-g: a browser could evict a device with its pending writes

Status: fixed.

**How it showed.** By reading. A browser that is short of room deletes an origin's storage unless it has granted persistence, and only the example app asked for that.

**Cause.** The SDK left the asking to the app.

**Fix.** The SDK asks whenever it opens a device. It does not wait for the answer, since some browsers prompt their user. No page can make a browser agree, and the guide says how an app can tell.

**Test.** "opening a device asks the browser not to evict it…", in `sdk/typescript/tests/tabs.test.js`. An eviction itself was not staged.

**Cost.** Firefox shows a prompt the first time.

**Attacked.** A device opened and worked where `persist` was missing, failed, or never answered. An eviction was not staged.
