# bindings-2: an export's view gave one patient's allergy to another

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** The view joined on `rowid`.

**Cause.** The export copied rowids only for tables with no key, and its keys are not aliases of the rowid.

**Fix.** It copies every table's rowids, and takes collations from SQLite, so that local tables keep theirs.

**Test.** `an_export_keeps_rowids_and_a_local_tables_collations`, in `tests/end_to_end/audits.rs`.

**Cost.** None.
