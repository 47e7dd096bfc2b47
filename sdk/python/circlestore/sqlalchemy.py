"""A SQLAlchemy dialect: `create_engine("circlestore:///FOLDER")`.

It is SQLite's dialect over `circlestore.dbapi`, so `sqlite_…` options and `sqlalchemy.dialects.sqlite.insert` work.
"""

import json
import os
import re
from typing import Any

from sqlalchemy import Select, Table, pool
from sqlalchemy.dialects.sqlite.base import SQLiteCompiler, SQLiteDialect, SQLiteExecutionContext

from . import dbapi, statements

# What the names of the library's own tables, columns and indexes start with.
_SYSTEM_PREFIX = "circlestore_"
# A dropped column stays in its table under such a name, with its reference and its CHECK.
_DROPPED = "CIRCLESTORE__DROPPED_"
# A device keeps each UNIQUE constraint as an index, with the constraint's name in a comment.
_UNIQUE_PREFIX = "circlestore_unique_"
_CONSTRAINT_NAME = re.compile(r"/\* CONSTRAINT (.*?) \*/", re.DOTALL)


class CirclestoreCompiler(SQLiteCompiler):
    def visit_floordiv_binary(self, binary, operator, **options):
        """Spells out `floor()`, which is not among the functions that every device has."""
        sql = super().visit_floordiv_binary(binary, operator, **options)
        quotient = sql.removeprefix("FLOOR")
        if quotient == sql:
            return sql
        return f"(CAST({quotient} AS INTEGER) - ({quotient} < CAST({quotient} AS INTEGER)))"


class CirclestoreContext(SQLiteExecutionContext):
    """SQLAlchemy would read every `rowcount`. A migration must rest only on those that the app asks for."""

    def post_exec(self) -> None:
        if self._rowcount is None:
            self._rowcount = self.cursor._rowcount

    @property
    def rowcount(self) -> int:
        _ = self.cursor.rowcount
        return super().rowcount


class CirclestoreDialect(SQLiteDialect):
    driver = "circlestore"
    statement_compiler = CirclestoreCompiler
    execution_ctx_cls = CirclestoreContext
    supports_statement_cache = True
    default_paramstyle = "qmark"
    returns_native_bytes = True

    def __init__(self, **options):
        # SQLite's dialect would ask the module which features it has. This SQLite has all that it looks for.
        module = options.pop("dbapi", None)
        super().__init__(**options)
        self.dbapi = module

    @classmethod
    def import_dbapi(cls):
        return dbapi

    @classmethod
    def get_pool_class(cls, url):
        return pool.QueuePool

    def create_connect_args(self, url):
        """The URL's query holds the options of `connect`, as in `?online=false&idle_timeout=10`."""
        options = {name: _parse(value) for name, value in url.query.items()}
        # The pool may connect again after the process has changed its directory.
        return [os.path.abspath(url.database or ".")], options

    def _get_server_version_info(self, connection):
        version = connection.exec_driver_sql("SELECT sqlite_version()").scalar()
        return tuple(map(int, version.split(".")))

    def is_disconnect(self, error, connection, cursor):
        return isinstance(error, dbapi.Error) and error.name == "Closed"

    def do_execute(self, cursor: dbapi.Cursor, statement: str, parameters: Any, context: Any = None) -> None:
        read = statements.read(statement)
        # Alembic reads its table of versions before any revision, and writes it at the end of each. That write makes a
        # migration of the revision, even if it has changed only rows.
        if "version_num" in statement and _uses_alembics_table(context):
            cursor.connection._is_revising = True
            read = read._replace(is_bookkeeping=True)
        cursor._execute(read, parameters)

    def do_commit(self, dbapi_connection: Any) -> None:
        dbapi_connection._commit_or_undo()

    def do_rollback(self, dbapi_connection: Any) -> None:
        dbapi_connection._abandon_revision()
        dbapi_connection.rollback()
        # The pool will lend it to someone who has not seen their answers.
        dbapi_connection._forget_lone_reads()

    def get_isolation_level_values(self, dbapi_connection):
        return ["SERIALIZABLE", "AUTOCOMMIT"]

    def get_isolation_level(self, dbapi_connection):
        return "SERIALIZABLE"

    def set_isolation_level(self, dbapi_connection, level):
        dbapi_connection._set_autocommits(level == "AUTOCOMMIT")

    def detect_autocommit_setting(self, dbapi_connection):
        return dbapi_connection._autocommits

    def get_schema_names(self, connection, **options):
        return ["main"]

    # A tool that compares the schema with its models must not see the system tables, or it would drop them.
    def get_table_names(self, connection, schema=None, **options):
        return _the_apps(super().get_table_names(connection, schema, **options))

    def get_view_names(self, connection, schema=None, **options):
        return _the_apps(super().get_view_names(connection, schema, **options))

    def get_columns(self, connection, table_name, schema=None, **options):
        columns = super().get_columns(connection, table_name, schema, **options)
        return [column for column in columns if _is_the_apps(column["name"])]

    def get_foreign_keys(self, connection, table_name, schema=None, **options):
        # `circlestore_audiences` is a view, and so has no primary key for a reference to mean.
        return [
            {**key, "referred_columns": key["referred_columns"] or ["id"]}
            if not _is_the_apps(key["referred_table"])
            else key
            for key in super().get_foreign_keys(connection, table_name, schema, **options)
            if all(map(_is_the_apps, key["constrained_columns"]))
        ]

    def get_check_constraints(self, connection: Any, table_name: str, schema: Any = None, **options: Any) -> list[Any]:
        checks = super().get_check_constraints(connection, table_name, schema, **options)
        return [it for it in checks if not any(name.startswith(_DROPPED) for name in statements.names(it["sqltext"]))]

    def get_indexes(self, connection, table_name, schema=None, **options):
        indexes = super().get_indexes(connection, table_name, schema, **options)
        return [index for index in indexes if _is_the_apps(index["name"])]

    def get_unique_constraints(self, connection, table_name, schema=None, **options):
        constraints = list(super().get_unique_constraints(connection, table_name, schema, **options))
        for index in super().get_indexes(connection, table_name, schema, **options):
            if index["name"].startswith(_UNIQUE_PREFIX):
                select = "SELECT sql FROM sqlite_schema WHERE name = ?"
                named = _CONSTRAINT_NAME.search(connection.exec_driver_sql(select, (index["name"],)).scalar())
                constraints.append({"name": named and named[1], "column_names": index["column_names"]})
        return sorted(constraints, key=lambda it: (it["name"] is None, it["name"] or ""))


def _uses_alembics_table(context: Any) -> bool:
    """Its name is a setting, but its one column is not."""
    statement = getattr(getattr(context, "compiled", None), "statement", None)
    changed = [getattr(statement, name, None) for name in ("table", "element")]
    tables = statement.get_final_froms() if isinstance(statement, Select) else changed
    return any(isinstance(it, Table) and it.columns.keys() == ["version_num"] for it in tables)


def _is_the_apps(name: str) -> bool:
    return not name.startswith(_SYSTEM_PREFIX)


def _the_apps(names: list[str]) -> list[str]:
    return [name for name in names if _is_the_apps(name)]


def _parse(value: str) -> object:
    try:
        return json.loads(value.lower())
    except ValueError:
        return value
