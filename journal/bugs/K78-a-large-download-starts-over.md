# K78: on a link that keeps breaking, a large download starts over

Status: partly fixed.

**Found by** a reading of the journal.

**How it showed.** A reader whose connections each carry 150 kB never gets a write of 600 kB, nor any after it.

**Cause.** A block is one message, and a device is handed only whole messages.

**Fix.** Uploads of writes, of a new device's wraps and [of a reader's file](files-19-a-readers-upload-starts-over.md) now resume. Downloads do not, and no fix for them was built.
The uploads' way does not carry over. A relay builds each block anew, with the head and the entries of that moment, so its bytes differ between connections. The large part would have to leave the block and be fetched by its hash and an offset,
with the pieces kept in the device's database. That changes fan-out, flow control, the wire format and the device's tables at once.

**Test.** `a_large_write_reaches_a_reader_whose_link_keeps_breaking` is expected to fail.

**Cost.** None.
