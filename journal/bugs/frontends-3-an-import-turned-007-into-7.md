# frontends-3: an import turned '007' into 7

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A text column that referenced an integer key lost its leading zeros, with no error.

**Cause.** Such a column takes its parent's type, and nothing compared what was stored with the source.

**Fix.** Each converted value must read the same as it did. Otherwise the import fails and names the row.

**Test.** `an_import_retypes_a_reference_only_if_its_value_reads_the_same`.

**Cost.** Such a file has to be mended before it is imported.
