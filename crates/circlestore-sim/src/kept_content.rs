//! What a rejected write may leave out of its content: only what its app did not write itself.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::catalog::{ModelCatalog, ModelRow, key_in};

/// How an app made a write.
#[derive(Debug, Clone)]
pub enum Manner {
    Plain,
    /// A strict write names these rows too. So does one that sends a delete action, since that makes it strict.
    Cascading {
        /// Each row that went although no statement deleted it, with each parent whose delete cascades to that row.
        cascades: Vec<(ModelRow, ModelRow)>,
    },
    /// By one statement, which sets a row's key and nothing else.
    KeyUpdate {
        from: Value,
        to: Value,
    },
}

impl Manner {
    /// `rows` has every form that a row had during the transaction.
    pub fn cascading(
        catalog: &ModelCatalog,
        rows: &BTreeSet<ModelRow>,
        went_by_itself: impl Fn(&ModelRow) -> bool,
    ) -> Self {
        let mut cascades = Vec::new();
        for table in &catalog.tables {
            for child in rows
                .iter()
                .filter(|it| it.table == table.name && went_by_itself(it))
            {
                let cells: Vec<Value> = serde_json::from_str(&child.values).unwrap_or_default();
                let cell = |name: &str| {
                    let index = table.columns.iter().position(|it| it.name == name);
                    index.and_then(|it| cells.get(it)).unwrap_or(&Value::Null)
                };
                for reference in (table.references.iter()).filter(|it| it.on_delete == "CASCADE") {
                    let is_parent = |row: &&ModelRow| {
                        row.table == reference.parent
                            && *cell(&reference.column) == key_of(&row.id)
                            && (reference.audience.as_ref())
                                .is_none_or(|it| *cell(it) == row.audience.to_string())
                    };
                    let parents = rows.iter().filter(is_parent);
                    cascades.extend(parents.map(|it| (child.clone(), it.clone())));
                }
            }
        }
        Self::Cascading { cascades }
    }

    /// Both keys are SQL literals.
    pub fn key_update(from: &str, to: &str) -> Self {
        Self::KeyUpdate {
            from: key_of(from),
            to: key_of(to),
        }
    }

    /// A rejected update of a key keeps the two keys, and nothing else of the row or its children.
    pub fn is_its_key_update(&self, kept: &[Value]) -> bool {
        let (Self::KeyUpdate { from, to }, [update]) = (self, kept) else {
            return false;
        };
        let keys = key_in(&update["content"]);
        update["change"] == "update" && keys["from"] == *from && keys["to"] == *to
    }

    /// A rejected strict write does not keep the deletes that follow from one that it keeps.
    pub fn lacks_only_cascades(&self, made: &[Value], kept: &[Value]) -> bool {
        let Self::Cascading { cascades } = self else {
            return false;
        };
        let is_a_delete = |it: &&Value| it["change"] == "delete";
        let mut lacking = Vec::from_iter(made.iter().filter(is_a_delete));
        let mut causes = Vec::new();
        for delete in kept.iter().filter(is_a_delete) {
            let is_renamed = made.iter().all(|it| it["table"] != delete["table"]);
            let is_the_same = |it: &&Value| {
                (is_renamed || it["table"] == delete["table"])
                    && it["audience"] == delete["audience"]
                    && key_in(&it["content"]) == key_in(&delete["content"])
            };
            let Some(index) = lacking.iter().position(is_the_same) else {
                return false;
            };
            causes.push(lacking.remove(index));
        }
        let has_all_else = kept.len() + lacking.len() == made.len();
        while let Some(cause) = causes.pop() {
            let follows = |delete: &mut &Value| {
                (cascades.iter())
                    .any(|(child, parent)| names(cause, parent) && names(delete, child))
            };
            causes.extend(lacking.extract_if(.., follows));
        }
        has_all_else && lacking.is_empty()
    }
}

fn key_of(literal: &str) -> Value {
    serde_json::from_str(&literal.replace('\'', "\"")).expect("a key is a number or plain text")
}

fn names(change: &Value, row: &ModelRow) -> bool {
    change["table"] == row.table
        && change["audience"] == row.audience.to_string()
        && row.has_key_of(&change["content"].to_string())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn delete(table: &str, id: u8) -> Value {
        json!({"change": "delete", "audience": "store", "table": table, "content": {"id": id}})
    }

    #[test]
    fn a_write_may_lack_only_the_delete_of_a_kept_deletes_descendant() {
        let row = |table, id| ModelRow::from_texts(["store", table, id, ""].map(str::to_owned));
        let strict = Manner::Cascading {
            cascades: vec![(row("bed", "1"), row("ward", "1"))],
        };
        let made = [delete("ward", 1), delete("bed", 2), delete("bed", 1)];
        assert!(strict.lacks_only_cascades(&made, &made[..2]));
        assert!(!Manner::Plain.lacks_only_cascades(&made, &made[..2]));
        assert!(!strict.lacks_only_cascades(&made, &made[..1]));
        assert!(!strict.lacks_only_cascades(&made, &made[1..]));
    }

    #[test]
    fn only_a_write_that_set_nothing_but_a_key_may_keep_nothing_else() {
        let kept = [json!({"change": "update", "content": {"id": {"from": "a", "to": "b"}}})];
        assert!(Manner::key_update("'a'", "'b'").is_its_key_update(&kept));
        assert!(!Manner::key_update("'a'", "'c'").is_its_key_update(&kept));
        assert!(!Manner::Plain.is_its_key_update(&kept));
    }
}
