"""Each of Alembic's revisions is one migration."""

import pytest
from alembic import command
from alembic.config import Config
from sqlalchemy import exc, inspect
from sqlalchemy.testing import config, fixtures


def run(*statements):
    with config.db.begin() as connection:
        return [connection.exec_driver_sql(sql) for sql in statements][-1]


def upgrade(folder, *lines):
    """Runs one revision, and returns the kinds of the outbox items that it has made."""
    folder.mkdir(exist_ok=True)
    command.init(Config(folder / "alembic.ini"), str(folder / "scripts"))
    settings = Config()
    settings.set_main_option("script_location", str(folder / "scripts"))
    settings.set_main_option("sqlalchemy.url", str(config.db.url).replace("%", "%%"))
    start = "import sqlalchemy as sa\nfrom alembic import op\nrevision, down_revision = 'first', None\ndef upgrade():"
    (folder / "scripts/versions/first.py").write_text("\n    ".join([start, *lines]))
    before = run("SELECT max(seq) FROM circlestore_outbox").scalar()
    command.upgrade(settings, "head")
    return run(f"SELECT kind FROM circlestore_outbox WHERE seq > {before}").scalars().all()


BEDS = (
    "CREATE TABLE ward (id INTEGER PRIMARY KEY)",
    "CREATE TABLE bed (id INTEGER PRIMARY KEY, name TEXT, ward INTEGER REFERENCES ward (id) CHECK (ward > 0))",
    "INSERT INTO bed (id) VALUES (1)",
)


class RequiredColumnTest(fixtures.TestBase):
    def test_adding_filling_and_requiring_a_column_is_one_migration(self, tmp_path):
        run(*BEDS)
        kinds = upgrade(
            tmp_path,
            "op.add_column('bed', sa.Column('kind', sa.Text))",
            "op.execute(sa.table('bed', sa.column('kind')).update().values(kind='cot'))",
            "with op.batch_alter_table('bed') as table: table.alter_column('kind', nullable=False)",
        )
        assert (kinds, run("SELECT kind FROM bed").all()) == (["migrate"], [("cot",)])


class CommentTest(fixtures.TestBase):
    def test_a_comment_that_is_executed_alone_joins_the_revisions_migration(self, tmp_path):
        run(*BEDS, "CREATE TRIGGER fixed BEFORE UPDATE ON bed BEGIN SELECT RAISE(ABORT, 'no'); END")
        add = "op.create_index('by_name', 'bed', ['name'])", "op.execute('UPDATE bed SET name = id WHERE id > 5')"
        with pytest.raises(exc.NotSupportedError, match="triggers: skip"):
            upgrade(tmp_path / "without", *add)
        assert upgrade(tmp_path, "op.execute('/* triggers: skip */')", *add) == ["migrate"]


class PublicValueTest(fixtures.TestBase):
    def test_a_revision_that_has_read_a_circles_table_marks_its_constants(self, tmp_path):
        run(*BEDS, "CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (circle, id))")
        lines = "op.get_bind().exec_driver_sql('SELECT * FROM circlestore_circles')", "op.execute('UPDATE bed SET name = 7')"
        with pytest.raises(exc.NotSupportedError):
            upgrade(tmp_path / "unmarked", *lines)
        upgrade(tmp_path, "op.get_bind().connection.mark_public(7)", *lines)
        assert run("SELECT name FROM bed").all() == [("7",)]


class OnlyRowsTest(fixtures.TestBase):
    def test_a_revision_that_changes_only_rows_is_a_migration_too(self, tmp_path):
        run(*BEDS, "CREATE TABLE alembic_version (version_num TEXT PRIMARY KEY)")
        assert upgrade(tmp_path, "op.execute('UPDATE bed SET name = id')") == ["migrate"]


class FailureTest(fixtures.TestBase):
    def test_a_revision_that_fails_leaves_nothing(self, tmp_path):
        run(*BEDS)
        with pytest.raises(exc.IntegrityError):
            upgrade(
                tmp_path,
                "op.bulk_insert(op.create_table('room', sa.Column('id', sa.Integer, primary_key=True)), [{'id': 1}])",
                "with op.batch_alter_table('bed') as table: table.alter_column('name', nullable=False)",
            )
        assert inspect(config.db).get_table_names() == ["bed", "ward"]


class DroppedColumnTest(fixtures.TestBase):
    def test_a_table_is_rebuilt_after_a_column_with_a_reference_and_a_check_has_been_dropped(self, tmp_path):
        run(*BEDS, "ALTER TABLE bed DROP ward", "UPDATE bed SET name = 'a'")
        upgrade(tmp_path, "with op.batch_alter_table('bed') as table: table.alter_column('name', nullable=False)")
        assert run("SELECT * FROM bed").all() == [(1, "a")]


class RowCountTest(fixtures.TestBase):
    def test_a_migration_rests_on_a_count_only_once_the_app_has_read_it(self):
        run(*BEDS)
        with config.db.connect() as connection:
            connection.exec_driver_sql("ALTER TABLE bed ADD kind")
            result = connection.exec_driver_sql("UPDATE bed SET kind = 'cot'")
            step = connection.connection.dbapi_connection._migration.steps[-1]
            assert (step.is_counted, result.rowcount, step.is_counted) == (False, 1, True)
