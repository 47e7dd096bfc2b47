//! The bounds that devices and relays agree on.

/// The most bytes of changes in one write, over all its parts.
pub const WRITE_BYTES: usize = 2 << 20;

/// The most bytes that a part takes beside its changes. It has three lists of tags, and a tag takes up to five bytes.
/// The rest is for its header, its schema's mark, its padding and its seal.
const PART_OVERHEAD_BYTES: usize = 3 * TAGS * 5 + 320;

/// The most bytes in one encoded entry: a full write with as many parts as it may have, and the entry's own header.
pub const ENTRY_BYTES: usize = WRITE_BYTES + PARTS * PART_OVERHEAD_BYTES + (4 << 10);

/// The most bytes in one message. Opening an epoch for 30,000 devices takes 2.7 MB of wraps.
pub const MESSAGE_BYTES: usize = 8 << 20;

/// The most bytes in the encoded wraps of one roster change. Relays pass them to each other in one message.
pub const WRAPS_BYTES: usize = MESSAGE_BYTES - (64 << 10);

/// The most audiences that one write may touch.
pub const PARTS: usize = 256;

/// The most bytes in the name of a user or a circle.
pub const NAME_BYTES: usize = 256;

/// The most devices and unused links that one user may have. Every new epoch is wrapped for each,
/// in one message.
pub const USER_PRINCIPALS: usize = 100;

/// The most devices and unused codes in a store. With more, the wraps of its next key would not fit in one message.
pub const STORE_PRINCIPALS: usize = 80_000;

/// The most bytes in the list of rosters that relays keep for a code, beyond as many as its wraps have. A circle
/// takes about 20.
pub const CODE_LIST_BYTES: usize = 64 << 10;

/// The most earlier keys that an opening may link back to. Rosters keep the links for ever. Honest
/// members need one, and mend a back chain that is broken in more places than this with several
/// openings.
pub const BACK_LINKS: usize = 8;

/// The most entries that a device may have sent without an answer.
pub const IN_FLIGHT_ENTRIES: usize = 512;

/// A device sends no further entry while this many bytes are unanswered.
pub const IN_FLIGHT_BYTES: usize = 1 << 20;

/// The most chunks that a device may have uploaded without an answer. Beyond that a relay reads
/// nothing more from it, not even its writes, until the archive has taken one.
pub const IN_FLIGHT_UPLOADS: usize = 4;

/// The most bytes in one sealed chunk of a checkpoint.
pub const CHUNK_BYTES: usize = 4 << 20;

/// The most chunks in one checkpoint.
pub const CHUNKS: usize = 32_768;

/// How many levels of delta checkpoints there can be.
pub const LEVELS: u8 = 8;

/// The most manifests that a reader may refuse at once.
pub const REFUSED: usize = 64;

/// The most circles for which a reader may ask for shortcuts at once.
pub const SURVEYED_GAPS: usize = 1024;

/// The most proposals that one admin may have waiting for another's consent.
pub const PROPOSALS: usize = 16;

/// A device says that its [outbox waits](crate::message::ToRelay::OutboxWaits) if it has more entries than this to
/// read first. Fewer come in about one block.
pub const SHORT_BACKLOG: u64 = 256;

/// A device whose outbox needs a roster change from beyond more entries than this says hello again, to get it first.
pub const LONG_BACKLOG: u64 = 1024;

/// A device that a busy relay has told to wait this long is one of many, and may well be refused again. So it tries
/// again with one entry, and sends more as those are saved.
pub const LONG_BUSY_MS: u32 = 1000;

/// The most tags in a part's summary, and in each list of its guard.
pub const TAGS: usize = 64;

/// The most devices and codes that one snapshot may have the store's roster forget.
pub const FORGOTTEN: usize = 16_384;

/// The most bytes in the roster that a snapshot states. The store's takes about 300 for a device.
pub const SNAPSHOT_BYTES: usize = 256 << 20;
