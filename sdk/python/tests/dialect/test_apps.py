"""An ORM's session and Alembic's batch mode, as an app that moves in would use them."""

import contextlib

import pytest
from alembic import command
from alembic.autogenerate import compare_metadata
from alembic.config import Config
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import Column, ForeignKey, MetaData, String, Table, UniqueConstraint, exc, inspect, make_url, select, text
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship
from sqlalchemy.testing import config, fixtures


def admit_rosa():
    """Returns the model of a patient. The plugin forgets all models after each class of tests."""

    class Base(DeclarativeBase):
        pass

    class Patient(Base):
        __tablename__ = "patient"
        __table_args__ = (UniqueConstraint("mrn", name="one_mrn"),)
        id: Mapped[int] = mapped_column(primary_key=True)
        mrn: Mapped[str]
        name: Mapped[str | None]
        doses: Mapped[list["Dose"]] = relationship(order_by="Dose.id", passive_deletes=True)

    class Dose(Base):
        __tablename__ = "dose"
        id: Mapped[int] = mapped_column(primary_key=True)
        patient: Mapped[int] = mapped_column(ForeignKey("patient.id", ondelete="CASCADE"))
        drug: Mapped[str]

    Base.metadata.create_all(config.db)
    with Session(config.db) as session, session.begin():
        session.add(Patient(mrn="1042", doses=[Dose(drug=drug) for drug in ("Warfarin", "Aspirin")]))
    return Patient


class SessionTest(fixtures.TestBase):
    def test_related_objects_are_saved_in_order_and_a_savepoint_undoes_a_clash(self):
        Patient = admit_rosa()
        with Session(config.db) as session:
            with pytest.raises(exc.IntegrityError), session.begin_nested():
                session.add(Patient(mrn="1042"))
            rosa = session.scalars(select(Patient)).one()
            assert [dose.drug for dose in rosa.doses] == ["Warfarin", "Aspirin"]


class AlembicTest(fixtures.TestBase):
    def test_a_rebuilt_table_keeps_its_rows_its_children_and_its_constraints(self):
        Patient = admit_rosa()
        with config.db.begin() as connection:
            context = MigrationContext.configure(connection)
            assert compare_metadata(context, Patient.metadata) == []
            with Operations(context).batch_alter_table("patient", recreate="always") as batch:
                batch.drop_column("name")
                batch.add_column(Column("ward", String, nullable=False, server_default="home"))
        with config.db.connect() as connection:
            joined = "SELECT mrn, ward, count(*) FROM patient JOIN dose ON dose.patient = patient.id"
            assert connection.execute(text(joined)).all() == [("1042", "home", 2)]
            kept = inspect(connection).get_unique_constraints("patient")
            assert kept == [{"name": "one_mrn", "column_names": ["mrn"]}]


class RevisionsTest(fixtures.TestBase):
    def test_a_store_goes_up_and_down_through_several_revisions(self, tmp_path):
        admit_rosa()
        command.init(Config(tmp_path / "alembic.ini"), str(tmp_path / "scripts"))
        settings = Config()
        settings.set_main_option("script_location", str(tmp_path / "scripts"))
        settings.set_main_option("sqlalchemy.url", str(config.db.url).replace("%", "%%"))
        for name, before in ("first", None), ("second", "first"), ("third", "second"):
            (tmp_path / "scripts/versions" / f"{name}.py").write_text(
                f"import alembic.op, sqlalchemy as sa\n"
                f"revision, down_revision = {name!r}, {before!r}\n"
                f"def upgrade(): alembic.op.add_column('patient', sa.Column({name!r}, sa.String))\n"
                f"def downgrade(): alembic.op.drop_column('patient', {name!r})\n"
            )
        for step, revision in (command.upgrade, "first"), (command.upgrade, "third"), (command.downgrade, "second"):
            step(settings, revision)
            with config.db.connect() as connection:
                assert connection.scalar(text("SELECT version_num FROM alembic_version")) == revision
                assert inspect(connection).get_columns("patient")[-1]["name"] == revision


class ReflectionTest(fixtures.TestBase):
    def test_a_table_of_shared_and_private_rows_is_reflected(self):
        with config.db.begin() as connection:
            columns = "audience TEXT REFERENCES circlestore_audiences, id INTEGER, PRIMARY KEY (audience, id)"
            connection.exec_driver_sql(f"CREATE TABLE task ({columns})")
        (key,) = Table("task", MetaData(), autoload_with=config.db).foreign_keys
        assert key.target_fullname == "circlestore_audiences.id"


class UrlTest(fixtures.TestBase):
    def test_false_is_false_in_any_case_and_the_folder_stays_where_it_was(self, tmp_path):
        with contextlib.chdir(tmp_path):
            given = config.db.dialect.create_connect_args(make_url("circlestore:///ada?autocommit=False"))
        assert given == ([str(tmp_path.resolve() / "ada")], {"autocommit": False})
