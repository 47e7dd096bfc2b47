# sdks-5: Alembic could not reach a second revision, or reflect a table of both kinds of row

Status: fixed.

**How it showed.** The second upgrade failed as `KeyIsImmutable` after its migration had applied. Reflecting a table that references `circlestore_audiences` raised `ArgumentError`.

**Cause.** Alembic updates the key of its version table. `circlestore_audiences` is a view, so it has no primary key for a reference to mean.

**Fix.** Keys can now be updated, which mended the first half. The dialect names the column `id` for references to system tables.

**Test.** `RevisionsTest` and `ReflectionTest` in `sdk/python/tests/dialect/test_apps.py`. The first was written after keys could be updated, so it was never seen to fail.

**Cost.** None.

**Attacked.** Alembic went through two branches and their merge, with data steps, batch mode, a revision that fails, a downgrade to the base and a stamp. The version
always matched the schema.
