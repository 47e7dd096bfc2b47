-- Relays that start together would otherwise race to create the same tables.
SELECT pg_advisory_xact_lock(hashtext('circlestore tables'));

-- Every record up to a store's position is here, with its index rows and its wraps.
CREATE TABLE IF NOT EXISTS archived (
    store bytea PRIMARY KEY,
    position bigint NOT NULL,
    link bytea NOT NULL
);

CREATE TABLE IF NOT EXISTS records (
    store bytea NOT NULL,
    position bigint NOT NULL,
    wrap_bytes integer NOT NULL,
    record bytea NOT NULL,
    PRIMARY KEY (store, position)
);

CREATE TABLE IF NOT EXISTS streams (
    store bytea NOT NULL,
    stream bytea NOT NULL,
    position bigint NOT NULL,
    PRIMARY KEY (store, stream, position)
);

CREATE TABLE IF NOT EXISTS wraps (
    store bytea NOT NULL,
    position bigint NOT NULL,
    ordinal integer NOT NULL,
    recipient bytea NOT NULL,
    wrap bytea NOT NULL,
    PRIMARY KEY (store, position, ordinal)
);

-- CREATE INDEX IF NOT EXISTS would lock the table against archivers even when it does exist.
DO $$ BEGIN
    IF to_regclass('wraps_by_recipient') IS NULL THEN
        CREATE INDEX wraps_by_recipient ON wraps (store, recipient, position, ordinal);
    END IF;
END $$;

CREATE TABLE IF NOT EXISTS snapshots (
    store bytea PRIMARY KEY,
    position bigint NOT NULL
);

-- When each device last had a session.
CREATE TABLE IF NOT EXISTS sightings (
    store bytea NOT NULL,
    device bytea NOT NULL,
    unix_ms bigint NOT NULL,
    sighting bytea NOT NULL,
    PRIMARY KEY (store, device)
);

-- Each store's snapshot and anchor, which can be too large for one value.
CREATE TABLE IF NOT EXISTS pieces (
    store bytea NOT NULL,
    whole text NOT NULL,
    piece integer NOT NULL,
    bytes bytea NOT NULL,
    PRIMARY KEY (store, whole, piece)
);

-- How many times the snapshot, anything below, or the set of trimmed records has changed. etcd holds a copy of the count.
CREATE TABLE IF NOT EXISTS editions (
    store bytea PRIMARY KEY,
    edits bigint NOT NULL,
    trim_points bigint NOT NULL
);

CREATE TABLE IF NOT EXISTS trim_points (
    store bytea PRIMARY KEY,
    trim_points bytea NOT NULL
);

CREATE TABLE IF NOT EXISTS receipts (
    store bytea NOT NULL,
    device bytea NOT NULL,
    number bigint NOT NULL,
    position bigint NOT NULL,
    receipt bytea NOT NULL,
    PRIMARY KEY (store, device, number)
);

CREATE TABLE IF NOT EXISTS chunks (
    store bytea NOT NULL,
    publisher bytea NOT NULL,
    hash bytea NOT NULL,
    length bigint NOT NULL,
    at_ms bigint NOT NULL,
    held_for bigint NOT NULL,
    bytes bytea NOT NULL,
    PRIMARY KEY (store, publisher, hash)
);
