-- From format 6 to format 7.

-- The outbox.

-- Migrations and late writes.

-- Deleted rows.

-- Recovery.

-- Copies of a device.
