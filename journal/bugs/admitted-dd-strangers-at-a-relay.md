# admitted-dd: strangers read users' ids in the metrics, and filled a relay with connections

Status: fixed.

**How it showed.** `/metrics` needs no password, and named each throttled user and her store. And connections that said nothing took all of a relay's places, so that devices and health checks were turned away.

**Cause.** The metric was made for the operator, and served to everyone. Places went to whoever came first.

**Fix.** The metric names nobody unless the relay has `--metrics-name-users`. Its log still does. When all places are taken, or the process has no file left, a new connection gets the place of the oldest that has not proved to be a device (`server/places.rs`).

A limit for each address was not chosen. A proxy or a mobile network puts thousands of honest devices behind one address, and an attacker can have many.

**Tests.** `by_default_the_metrics_count_throttled_users_and_name_none`, in `limits/throttled.rs`, and `strangers_who_take_every_place_keep_no_device_out_and_end_no_session`, in the relay's `server.rs`.
The older test of the limit now fills its one place with a device. The tests that look for a user in the metrics pass the flag.

**Cost.** The dashboard and the alert show `hidden` for the user, unless the flag is given. A stranger can still keep a device out by opening as many connections as there are free places during that device's handshake.

**Attacked.** It held on the command line. With 20 places and 200 strangers, half of them stalled in a request and half in a WebSocket, a device synced, and the metrics had no id.

**Attacked.** A relay that may open 200 files was filled with silent connections, with and without a steady stream of new ones, before it had opened any store. A device still got in and saved a write. What such connections can cost in memory is [servers-4](servers-4-refused-large-messages.md).
