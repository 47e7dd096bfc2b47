# tables-8: a moved row gets its parent's namesake

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** A dose of paracetamol became one of warfarin in the other circle.

**Cause.** A reference that includes the audience column changes with it, and only the ordinary check followed.

**Fix.** `require_parents`: such a reference must lead to a row that moves too.

**Test.** `fold/passed_keys.rs`, `a_row_does_not_move_to_a_namesake_of_its_parent`.

**Cost.** A row cannot be moved under a copy of its parent.
