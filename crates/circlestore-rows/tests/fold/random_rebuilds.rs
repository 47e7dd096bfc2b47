//! Random migrations that rebuild the model's tables, or change their rows. Many are refused, by the
//! rules or for the store's rows.

use circlestore_rows::schema::{ColumnId, OnDelete, Schema, Table};
use fastrand::Rng;

use crate::model::TABLES;

pub fn random_rewrite(rng: &mut Rng, schema: &Schema) -> String {
    let count = rng.choice([1, 1, 1, 2]).unwrap();
    let statements = (0..count).map(|_| {
        let table = &schema.tables[rng.usize(..TABLES.len())];
        match rng.u8(..5) {
            0 => change_rows(rng, table),
            1 => change_rows(rng, table) + &rebuild(rng, schema, table),
            _ => rebuild(rng, schema, table),
        }
    });
    statements.collect()
}

fn change_rows(rng: &mut Rng, table: &Table) -> String {
    let name = &table.name;
    let [id, claim, first, _, n] = [0, 1, 2, 3, 4].map(|id| &table.columns[id].name);
    let (key, number) = (rng.choice(["a", "b", "c", "d"]).unwrap(), rng.u8(..30));
    match rng.u8(..8) {
        0 => format!("DELETE FROM {name} WHERE {n} < {};", number / 2),
        1 => format!("UPDATE {name} SET {n} = {n} - 3;"),
        2 => format!("UPDATE {name} SET {first} = '{key}' WHERE {first} IS NULL;"),
        3 => format!("UPDATE {name} SET {claim} = char(unicode({claim}) + 1) WHERE {claim} > 'b';"),
        4 => format!("INSERT OR REPLACE INTO {name} ({id}, {claim}) VALUES ('{key}', 'a');"),
        5 => format!("DELETE FROM {name} WHERE {id} = (SELECT min({id}) FROM {name});"),
        6 => format!("CREATE UNIQUE INDEX u{number} ON {name} (audience, {first});"),
        _ => format!(
            "ALTER TABLE {name} ADD d{number} INTEGER DEFAULT 1; UPDATE {name} SET d{number} = {n} * 2;"
        ),
    }
}

fn rebuild(rng: &mut Rng, schema: &Schema, table: &Table) -> String {
    let name = |id: ColumnId| table.columns[id].name.clone();
    let mut kept: Vec<_> = table.shown_columns().collect();
    if rng.u8(..5) == 0 {
        let gone = rng.usize(3..table.columns.len() + 2);
        kept.retain(|&id| id != gone || table.is_key(id));
    }
    if rng.bool() && table.audience.is_none() {
        rng.shuffle(&mut kept[..3]);
    }
    let (mut items, mut names, mut values) = (Vec::new(), Vec::new(), Vec::new());
    for &id in &kept {
        let (column, mut value) = (&table.columns[id], name(id));
        let mut rest = format!(
            "{} COLLATE {}",
            column.affinity.sql(),
            column.collation.sql()
        );
        match (
            table.audience.filter(|it| it.column == id),
            id,
            rng.u8(..12),
        ) {
            (Some(audience), ..) if audience.allows_store => {
                rest += " REFERENCES circlestore_audiences"
            }
            (Some(_), ..) => rest += " REFERENCES circlestore_circles",
            (_, 4, 0..3) => rest += &format!(" CHECK ({value} > {})", rng.u8(..8)),
            (_, 4, 3) => value += " + 1",
            (_, 4, 4) => rest = rng.choice(["TEXT", "INTEGER", "REAL"]).unwrap().into(),
            (_, 1..4, 0) => rest += " NOT NULL",
            (_, 2 | 3, 1) => value = format!("coalesce({value}, 'a')"),
            _ => {}
        }
        items.push(format!("{} {rest}", column.name));
        names.push(name(id));
        values.push(value);
    }
    let added = format!("e{}", rng.u16(..));
    match rng.u8(..8) {
        0 => items.push(format!("{added} TEXT NOT NULL DEFAULT 'new'")),
        1 => {
            items.push(format!("{added} INTEGER NOT NULL"));
            names.push(added);
            values.push(format!("coalesce(length({}), 0)", name(1)));
        }
        _ => {}
    }
    let prefix = table
        .audience
        .map_or(String::new(), |it| name(it.column) + ", ");
    items.push(format!("PRIMARY KEY ({prefix}{})", name(0)));
    items.extend((rng.u8(..5) > 0).then(|| format!("UNIQUE ({prefix}{})", name(1))));
    // Each of the table's first references may be left out, come back, or change its action.
    for reference in table.references.iter().take(2) {
        let parent = &schema[reference.parent];
        let action = match (rng.u8(..10), reference.on_delete) {
            (0 | 1, _) => continue,
            (2, _) | (_, OnDelete::Cascade) => "CASCADE",
            (_, OnDelete::SetNull) => "SET NULL",
            (_, OnDelete::Restrict) => "RESTRICT",
        };
        let ours: Vec<_> = reference.columns.iter().map(|&id| name(id)).collect();
        let theirs = reference.parent_columns.iter();
        let theirs: Vec<_> = theirs
            .map(|key| &*parent.columns[key.column].name)
            .collect();
        let (ours, theirs, parent) = (ours.join(", "), theirs.join(", "), &parent.name);
        if reference.columns.iter().all(|id| kept.contains(id)) {
            items.push(format!(
                "FOREIGN KEY ({ours}) REFERENCES {parent} ({theirs}) ON DELETE {action}"
            ));
        }
    }
    let (items, names, values) = (items.join(", "), names.join(", "), values.join(", "));
    let filter = match rng.u8(..10) {
        0 => format!("WHERE {} IS NOT 'c'", name(1)),
        _ => String::new(),
    };
    let table = &table.name;
    match rng.u8(..3) {
        0 => format!(
            "CREATE TABLE fresh ({items}); INSERT INTO fresh ({names}) SELECT {values} FROM {table} {filter};
             DROP TABLE {table}; ALTER TABLE fresh RENAME TO {table};"
        ),
        1 => format!(
            "ALTER TABLE {table} RENAME TO stale; CREATE TABLE {table} ({items});
             INSERT INTO {table} ({names}) SELECT {values} FROM stale {filter}; DROP TABLE stale;"
        ),
        _ => format!(
            "CREATE TEMPORARY TABLE aside AS SELECT * FROM {table}; DROP TABLE {table}; CREATE TABLE {table} ({items});
             INSERT INTO {table} ({names}) SELECT {values} FROM aside {filter}; DROP TABLE aside;"
        ),
    }
}
