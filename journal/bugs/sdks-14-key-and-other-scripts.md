# sdks-14: in a browser, `key` was no defence against the origin's other scripts

Status: fixed.

**How it showed.** A page that had never been given the key heard the key and the join code on the tabs' channel. It could also post a query there, and get the rows.

**Cause.** Each tab broadcast all that it had been opened with, and the owner served anyone.

**Fix.** No key or code is broadcast. If the app gives a key, every message between tabs is encrypted and authenticated under a key that derives from it
(`browser/channel.ts`). Each request carries the owner's challenge for that tab, so a recorded request cannot be played again.
A script of the origin can still delete the device's files, hold its locks, and play a recorded notice to a tab again.

**Test.** "a script without the key learns nothing from the tabs' channels", in `tabs.test.js`.

**Cost.** With a key, each call from a tab that is not the owner waits for four operations of WebCrypto, which was not measured. A hand-over takes one more exchange.

**Attacked.** Recorded requests, challenges and refusals were followed through a hand-over, by reading only. Nothing was found.
