-- tables.sql makes the oldest format. Each step here leads to the next, and does nothing once it has run.
SELECT pg_advisory_xact_lock(hashtext('circlestore tables'));

DO $$ BEGIN
    IF (SELECT format FROM format) = 5 THEN
        -- For the operator: what each store takes. Reading it scans the store's records.
        CREATE VIEW sizes AS SELECT encode(store, 'hex') AS store, kept.records, kept.bytes FROM archived, LATERAL (
            SELECT count(*) AS records, coalesce(sum(octet_length(record)), 0) AS bytes FROM records WHERE records.store = archived.store
        ) AS kept;
        UPDATE format SET format = 6;
    END IF;
END $$;

-- If etcd is lost, this mark alone keeps earlier relays out.
UPDATE format SET format = {mark} WHERE format < {mark};
