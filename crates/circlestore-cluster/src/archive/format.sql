-- Every version must be able to read this table. It holds NULL if the others were there before it.
SELECT pg_advisory_xact_lock(hashtext('circlestore tables'));
CREATE TABLE IF NOT EXISTS format AS SELECT CASE WHEN to_regclass('archived') IS NULL THEN {}::bigint END AS format;
