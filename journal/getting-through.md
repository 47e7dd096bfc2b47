# Devices that never connect

Four ordinary networks kept a device from ever syncing, and each was seen with real programs on one machine: IPv6 that drops packets, a proxy as the only way out, a rate limit on a shared address, and front ends with their usual settings.

- **Addresses race,** with a head start of 250 ms each. hyper's own connector races only the two families, so a dead host in a list of IPv4 addresses would still have hidden the rest. One connector now serves relays and chunk caches.
- **The proxy** comes from the environment, read by hyper-util. Only `wss://` uses it: a plain relay is on a network that its operator trusts, where a stray `HTTP_PROXY` would break what worked. SOCKS is not supported, nor a phone's own proxy settings.
- **`Retry-After` is kept for each relay, in the dialler.** A dial that comes too early fails with no connection, so the rotation needs no new state and other relays are still tried. A longer pause in the rotation would have held up those too.
  It lasts for one follower or one `sync` call, and a browser cannot see the status at all.
- **A stock etcd** reports progress every ten minutes, so a quiet watch now asks. Its quota equalled the relay's limit, and its alarm stays on for good. The limit is now at most half of the quota that etcd reports. Lifting the alarm was
  rejected: that needs a defragmentation, which is for whoever runs that etcd.

Checked with HAProxy, nginx, PgBouncer and etcd 3.7.5, once each. The project's own tests use small stand-ins for the first two, and none has a stock etcd.
