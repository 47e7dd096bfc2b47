# A newcomer lost rows after a referenced column changed its type or stopped being unique

Status: fixed.

**How it showed.** A circle referenced a unique column of the store's. After one of these migrations and a later write, a device that joined the circle found no parent for an old write, which lost there.

**Cause.** The reference history follows a value as one row gains and loses it, and tells `'1'` from `1`. Both migrations broke that.

**Fix.** They are refused as `UnsupportedSchema` (`schema/migrate/continuity.rs`), as dropping such a column already was. That also holds once the reference itself has gone.

**Test.** `a_column_that_circles_have_referenced_keeps_its_type_and_stays_unique`.

**Cost.** Such a column keeps its type and its UNIQUE for good, and an app that needs otherwise adds another. A primary key, and a column that only the store references, can change as before. The admin's device refuses them in every format, and
readers do from format 6. A store that has applied one is not mended.
