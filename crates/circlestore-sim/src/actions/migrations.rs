//! Admins change the schema, one statement or one rebuild at a time. The names are few, so two of them may make
//! the same migration, or migrations that contradict each other.

use circlestore::Allow;
use fastrand::Rng;

use super::{
    membership::queue_allowing,
    writes::{catalog_of, spanning_write},
};
use crate::{
    catalog::{ModelColumn, ModelTable},
    check::permissions::NO_RULES,
    violation::Checked,
    world::World,
};

pub fn add_to_schema(world: &mut World) -> Checked {
    migrate(world, addition)
}

pub fn reshape_schema(world: &mut World) -> Checked {
    migrate(world, reshaping)
}

pub fn rewrite_a_table(world: &mut World) -> Checked {
    migrate(world, rewriting)
}

/// A rebuild turns a table's write rules off, or on again.
pub fn change_rules(world: &mut World) -> Checked {
    migrate(world, |rng, table| {
        let rules = Some(table.rule_comments()).filter(|it| !it.is_empty())?;
        rebuild(
            table,
            None,
            if rng.bool() { &rules } else { NO_RULES },
            None,
        )
    })
}

/// Spanning writes leave their device just after a rewrite has left the admin's.
pub fn overtake_a_spanning_write(world: &mut World) -> Checked {
    migrate(world, |rng, table| {
        let check = format!(", CHECK (unicode(substr(text, -2)) % 2 = {})", rng.u8(..2));
        rebuild(table, None, &check, None).filter(|_| table.in_circles)
    })?;
    (0..5).try_for_each(|_| spanning_write(world))
}

/// No device could ever finish it. Its long value makes each step dear, so that they give up soon.
pub fn migrate_endlessly(world: &mut World) -> Checked {
    migrate(world, |_, _| {
        let join = vec!["(VALUES (1), (2), (3))"; 30].join(", ");
        Some(format!(
            "CREATE TABLE endless (n PRIMARY KEY); \
             INSERT INTO endless SELECT count(*) FROM {join} WHERE hex(zeroblob(100000)) > ''"
        ))
    })
}

pub fn add_or_reshape(world: &mut World) -> Checked {
    let action = [add_to_schema, reshape_schema, rewrite_a_table][world.rng.usize(..3)];
    action(world)
}

fn migrate(world: &mut World, statement: fn(&mut Rng, &ModelTable) -> Option<String>) -> Checked {
    let is_admin = |world: &World, it: usize| {
        world.phones[it].is_usable()
            && world
                .checker
                .members
                .is_admin(world.phones[it].device().id())
    };
    let Some(phone) = world.any_phone(is_admin) else {
        return Ok(());
    };
    let Some(catalog) = catalog_of(world, phone)? else {
        return Ok(());
    };
    let table = &catalog.tables[world.rng.usize(..catalog.tables.len())];
    // The workload needs a table for circles, which the first of them remains.
    let is_needed = catalog
        .tables
        .iter()
        .find(|it| it.in_circles)
        .is_some_and(|first| first.name == table.name);
    let ddl = statement(&mut world.rng, table)
        .filter(|ddl| !(is_needed && ddl.starts_with("DROP TABLE")));
    let Some(ddl) = ddl else { return Ok(()) };
    let destroy = world.rng.u8(..5) > 0;
    let allow = Allow { destroy };
    let ddl = match table.in_circles && ddl.contains("CREATE TABLE fresh") {
        true => ddl + " /* sets aside: rows */",
        false => ddl,
    };
    queue_allowing(world, phone, &ddl, true, allow, |device| {
        device.migrate_with(&ddl, allow)
    })
}

fn addition(rng: &mut Rng, table: &ModelTable) -> Option<String> {
    let (name, n) = (&table.name, rng.u8(..2));
    let key = if table.plain_columns().next()?.is_text {
        "TEXT"
    } else {
        "INTEGER"
    };
    let pairing = if table.in_circles { "audience, " } else { "" };
    Some(match rng.u8(..3) {
        0 => format!("ALTER TABLE {name} ADD COLUMN extra{n} INTEGER NOT NULL DEFAULT 7"),
        1 => format!("CREATE INDEX {name}_by_text ON {name} (text)"),
        _ if table.is_keyless() => return None,
        _ => format!(
            "CREATE TABLE later{n} (audience TEXT NOT NULL REFERENCES circlestore_circles, \
             id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT, parent {key}, PRIMARY KEY (audience, id), \
             FOREIGN KEY ({pairing}parent) REFERENCES {name} ON DELETE CASCADE)"
        ),
    })
}

/// It keeps the habits of the [catalog](crate::catalog).
fn reshaping(rng: &mut Rng, table: &ModelTable) -> Option<String> {
    let name = &table.name;
    let free: Vec<_> = table
        .plain_columns()
        .filter(|it| !it.is_key() && !["origin", "text", "author", "helper"].contains(&&*it.name))
        .collect();
    let column = rng.choice(free);
    let index = format!("one_in_{}", name.trim_end_matches("_b"));
    // Another table could take the name of one that was added, and search indexes are checked by
    // name.
    let choice = if name.starts_with("later") {
        rng.u8(4..10)
    } else {
        rng.u8(..10)
    };
    Some(match choice {
        0 | 1 if table.in_circles => format!("DROP TABLE {name}"),
        0..=2 if table.in_circles => format!("ALTER TABLE {name} RENAME TO {}", other_name(name)),
        0 | 1 => {
            let column = column.filter(|it| !it.not_null && !table.is_in_a_reference(it));
            format!(
                "CREATE UNIQUE INDEX {index} ON {name} ({})",
                column.map_or("origin", |it| &it.name)
            )
        }
        2 => format!("DROP INDEX {index}"),
        3 => format!("ALTER TABLE {name} RENAME TO {}", other_name(name)),
        4 | 5 => format!(
            "ALTER TABLE {name} RENAME {} TO {}",
            column?.name,
            other_name(&column?.name)
        ),
        _ => format!("ALTER TABLE {name} DROP COLUMN {}", column?.name),
    })
}

/// A rebuild that may convert a column and may add a rule, or a delete in the store.
fn rewriting(rng: &mut Rng, table: &ModelTable) -> Option<String> {
    let name = &table.name;
    if !table.in_circles && rng.u8(..4) == 0 {
        let key = table.key();
        return Some(format!(
            "DELETE FROM {name} WHERE {key} = (SELECT min({key}) FROM {name})"
        ));
    }
    let is_free = |it: &&ModelColumn| {
        !it.is_text && !it.not_null && !it.is_key() && !table.is_in_a_reference(it)
    };
    let free = table.plain_columns().filter(is_free);
    let free: Vec<_> = free.map(|it| it.name.as_str()).collect();
    let converted = rng.choice(&free).filter(|_| rng.bool()).copied();
    match (rng.u8(..5), rng.choice(&free)) {
        (0..2, Some(column)) => {
            let check = format!(", CHECK ({column} <> {})", rng.u8(1..4));
            rebuild(table, converted, &check, None)
        }
        (2, Some(column)) => rebuild(table, converted, "", Some(column)),
        // It refuses about a quarter of all rows, whatever their table.
        (3, _) => rebuild(
            table,
            converted,
            ", CHECK (unicode(substr(text, -2)) % 4 <> 0)",
            None,
        ),
        _ => rebuild(table, converted, "", None),
    }
}

/// It adds one to the `converted` column, and has one statement on each line. As the tools do, it
/// leaves out the comments.
fn rebuild(
    table: &ModelTable,
    converted: Option<&str>,
    check: &str,
    unique: Option<&str>,
) -> Option<String> {
    let name = &table.name;
    // A rebuild that comes late must not be able to change the order of columns or the parent of a
    // table, which the checker's numbering cannot follow. Nor can the oracle keep a hidden key.
    let added = table
        .columns
        .iter()
        .filter(|it| it.name.starts_with("extra"));
    if added.count() > 1 || name.starts_with("later") || table.is_keyless() {
        return None;
    }
    let stored = table.columns.iter().filter(|it| !it.generated);
    let stored: Vec<_> = stored.map(|it| it.name.as_str()).collect();
    let value = |&column: &&str| match converted == Some(column) {
        true => format!("{column} + 1"),
        false => column.to_owned(),
    };
    let values: Vec<_> = stored.iter().map(value).collect();
    let (columns, values) = (stored.join(", "), values.join(", "));

    let mut definitions: Vec<_> = table.definitions.iter().map(|it| on_one_line(it)).collect();
    let create = definitions.remove(0);
    let (items, options) = create.split_once('(')?.1.rsplit_once(')')?;
    let audience = if table.in_circles { "audience, " } else { "" };
    let index =
        |column| format!("CREATE UNIQUE INDEX single_{name} ON {name} ({audience}{column})");
    definitions.extend(unique.map(index));
    let rebuild = [
        "PRAGMA legacy_alter_table = ON".to_owned(),
        format!("CREATE TABLE fresh ({items}{check}){options}"),
        format!("INSERT INTO fresh ({columns}) SELECT {values} FROM {name}"),
        format!("DROP TABLE {name}"),
        format!("ALTER TABLE fresh RENAME TO {name}"),
    ];
    Some([&rebuild[..], &definitions].concat().join(";\n"))
}

fn on_one_line(sql: &str) -> String {
    let pieces = sql
        .split("/*")
        .map(|it| it.split_once("*/").map_or(it, |(_, rest)| rest));
    pieces.collect::<String>().replace('\n', " ")
}

fn other_name(name: &str) -> String {
    name.strip_suffix("_b")
        .map_or_else(|| format!("{name}_b"), str::to_owned)
}
