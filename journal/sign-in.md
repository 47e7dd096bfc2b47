# Sign-in with an organisation's login

## The problem

An agency of 12,000 people had to hand each a code, and another for each new phone. It already has a login for them all.
But whoever can turn a login into a device can read that user's circles, and neither the identity provider nor a server that faces the network should be able to do that for everyone.

## The design

A sign-in only delivers one of the codes that exist. Rosters, relays, formats and the simulation's seeds are unchanged.

| the user has | the code | who makes it | what it is sealed with |
| --- | --- | --- | --- |
| not joined | her invite | the directory's operator, who leaves it with the service | HPKE, for the key in the token's nonce |
| another device | a link | that device | a key from the approval code |
| lost her devices | a replacement code | an admin | the same |

The approval code has 112 secret bits and a check byte. The service sees only a hash of it, and the nonce a hash of that hash.
So the service can neither read an approval nor forge one, and seeing a nonce does not let anyone leave rubbish in its place.
The new device takes only an invite under the nonce's key, since anyone can seal for that. It takes no link if it asked for a replacement, since it has then told an admin the code.

## Options that lost

These were decided on paper.

- **A service that is an admin, and invites people as they log in.** An invite leads into a circle by itself only if its maker is in that circle. So the service would be in every circle, or each person would need a pass.
  Its thief could also migrate and revoke. Holding another device's invites needs no right at all, and the service refuses to run with any.
- **A list of requests, with a button to approve.** The service could list a device of its own. A short number to compare does not help, since it can search for keys that give the same number.
- **A further device that managers confirm, with nothing revoked.** The plan asked for this. But a circle's keys are wrapped for all of a member's devices, so a device that is in the store and not yet in its user's circles
  is a new state of the roster. Someone with a device approves for herself, and someone without has nothing to lose by a replacement, so it was not built.
- **A replacement for whoever says that she has lost her phone.** One stolen password would erase her devices, and a dishonest provider everyone's.
- **The device's lasting keys in the nonce.** A browser must keep the secret across a redirect, outside its encrypted folder. A key for this sign-in alone is worthless afterwards.
- **The `openidconnect` crate.** The service makes no login itself, and only checks tokens. That crate brings an OAuth client and a second set of RSA and elliptic-curve code.
  `jsonwebtoken` adds one package to `Cargo.lock`, and uses the AWS-LC that TLS has already. The service adds discovery, and the rules for `azp`, `iat` and the nonce.

## What was wrong at first

An independent attack with 28 scenes on the real programs found these.

- **A staff id that passed to someone else while its invite was unused let him in as her.** The directory warned, and the service knew nothing. Now `directory apply --json` lists such people, and those whom the file lacks, as `in_doubt`, and `hold` withholds their invites.
  That is why `hold` refuses the CSV. Ending such an invite would need no `hold`, but gives a new user id to anyone whose name changes before she joins. Each list has its time, so an older one clears no doubt. Until the directory has heard that an id has passed on, nothing can tell.
- **A device could be refused as `TokenReplayed` for good,** if its invite went to her other device. The mark was on the nonce. It is now on the token, and a new login makes the device wait for approval.
- The service checked its rights only at the start, and kept its invites after it was revoked.

The tests found that `sign-in join` looked for its secret before the other end of its pipe had made it, and that a suspended user was told to wait for approval.

A repeat of a request is answered again until its code has been used. The answer may have been lost, and only that device can open it.

## Figures

`node sdk/conformance/sign-in-bench.mjs STAFF AGENT...`, with release builds, an embedded relay on loopback and npm's `oidc-provider`. The staff are in teams of 20, the store has no rows, and the login itself is not timed.
The machine's 32 cores had a load of 50 to 100 from other work, so these are upper bounds. They were taken before `in_doubt`, which adds one look-up by key to an answer.
A store may have 80,000 devices and codes, so 120,000 staff do not fit in one.

| staff | 200 | 12,000 | 78,000 |
| --- | --- | --- | --- |
| `hold` of every invite | 82 ms | 1.0 s | 9.4 s |
| the service's start | 65 ms | 69 ms | 142 ms |
| its answer: median, and slowest of 64 | 12, 20 ms | 8, 14 ms | 9, 30 ms |
| 64 requests at once | 458 ms | 283 ms | 412 ms |

Each cell below is the median and the worst of three sign-ins, up to a current device, and then the median of three joins with a code. They were run alternately. Times are in seconds.

| staff | 200 | 12,000 | 78,000 |
| --- | --- | --- | --- |
| command line | 0.18, 0.39; 0.12 | 0.59, 0.63; 0.60 | 3.1, 3.4; 3.3 |
| Node | 0.14, 0.17; 0.11 | 0.49, 0.49; 0.47 | 5.9, 6.4; 5.5 |
| Chromium | 1.2, 1.4; 1.2 | 2.0, 2.3; 2.0 | 10.6, 10.9; 10.8 |
| Python | 0.11, 0.27; 0.17 | 0.53, 0.55; 0.48 | 5.1, 5.1; 4.8 |
| Kotlin | 0.20, 0.21; 0.20 | 0.59, 0.62; 0.55 | 4.4, 5.4; 4.8 |
| Rust, in a later development build | 0.37, 0.45; 0.31 | 0.62, 0.66; 0.61 | not run |

So the service costs about 10 ms at any size, and the rest is the reading of the roster that any join has.

## Not done

- Swift passes the same story, and was not timed. React Native has the calls, and they have not been run.
- The simulation does not sign in. It uses the same codes. Tests on real processes mix sign-ins with removals, kills of the service and a restored relay.
- The command line does not open a browser. It takes a token.
- One service keeps its invites in one folder. If that is lost, they are renewed when they expire, or after `revoke`.
- A used invite is deleted from the service's table within a minute, but is not scrubbed from its files as a purged circle is. Twenty seconds after a restart, some were still in the database and its write-ahead log.
