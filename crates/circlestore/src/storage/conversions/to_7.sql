-- From format 6 to format 7.

-- The record of progress loses its last field, the wanted format, which is one byte.
UPDATE circlestore__meta SET value = substr(value, 1, length(value) - 1) WHERE name = 'progress';
DELETE FROM circlestore__meta WHERE name = 'first format';

-- The outbox.

-- Migrations and late writes.

-- Deleted rows.

-- Recovery.

-- Copies of a device.
