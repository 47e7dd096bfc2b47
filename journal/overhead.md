# Bytes of overhead

**The problem.** A write should cost at most 160 bytes beyond its row, counted [strictly](baseline.md#what-the-overhead-counts).
The benchmark's wire stage, 300 one-row writes that each pay for a whole block, gave:

| | store, up | store, down | circle, up | circle, down |
| --- | --- | --- | --- | --- |
| before | 153 | 161 | 166 | 177 |
| ec0de65 | 133 | 140 | 146 | **156** |
| 1216c70, with [serials](serials.md) | 135 | 142 | 147 | **158** |
| 05c5e6c, which misses the target again, for a cause that was not traced | 135 | 142 | 152 | **163** |
| 633ea8af, [after the fixes of bugs](earlier-measurements.md#what-the-fixes-of-bugs-cost) | 151 | 158 | 171 | **182** |

A circle's write on the way down was the worst: 64 bytes of signature, 28 of nonce and tag, 26 to name the write, 12 for the circle,
10 for the head that it saw, 24 of block and frames, and 13 of tags and counts. Encoding alone could take off about 9 of the 17 needed.

## What was done, and why it is safe

| change | bytes | |
| --- | --- | --- |
| A part is sealed with AES-256-GCM-SIV, and sends no nonce. | 12 | below |
| One tag for the usual write: changes, one audience, no guard. | 6 | Signatures and chains cover the decoded value, which is the same in either form. A test flips every bit of both short forms. |
| A part ends where only defaults would follow. | 2 | Inside the seal. Readers all decode the same bytes. |
| A block gives its length, and not its start. | 1, and 3 in a long log | The device still compares the start with its cursor. |

The nonce did three jobs.

- **It kept a keystream from serving two bodies.** The subkey was already one write's alone, so only sealing that write again
  can repeat it: withdrawn, with fewer dependencies, or from a restored backup. SIV derives the keystream from the body, so two bodies
  share none. That also no longer rests on the random generator, which a restored virtual machine can repeat.
- **It hid whether two sealings held the same body.** SIV shows that, for two tries of one write under one epoch, to the relay that
  got both. It could already tell: a body changes only by losing a dependency, which changes its length, or by being withdrawn, which is in the clear.
  One case is new: a write that is withdrawn twice, for different reasons, shows that the reason changed, though not what it was.
- **It salted the part's hash**, so that an outsider cannot test a guess at a hidden part. The tag does that: it takes the key to compute.

Names, chunks and the back chain keep ChaCha20-Poly1305 and a random nonce, because their subkeys serve many messages.
The price is a second cipher, which runs in software in a browser. That was not measured.

## Weighed on paper, and not built

| option | bytes | why not |
| --- | --- | --- |
| an 8-byte nonce | 4 | Too little, and a smaller margin than before. |
| `previous` unsigned, and not sent down | 8, down only | Nobody could show afterwards that a relay had admitted an entry out of its order. |
| no tag, since the signature covers the ciphertext | 16 | Garbage would be told from a part only by not parsing, and it is no longer an AEAD. |
| a short name for each circle on each connection | 10 | State in both decoders, and entries could not be encoded once for everyone. |

## What still misses

- **A spanning write.** It has two parts, and a member of the circle is sent it twice: in the shared block, and whole beside it. The
  benchmark does not measure it. By the sizes above it is about 185 bytes up, 180 down for an outsider and 360 for a member.
- **The margin was 2 bytes at 1216c70, and is gone.** Even then, past 2 million positions, two positions grew by 2 bytes each, and a circle's write that came alone was at 162.
  Writes that share a block pay its 24 bytes once.
- A write to a column with a [merge rule](merge-rules.md) adds about 7 bytes and the value that it read.
