//! The schema that a device's queued migrations will lead to. It is kept, so that queueing another checks only that one.

use circlestore_protocol::Position;

use crate::{
    schema::{Schema, SchemaChecker, TextRules},
    state::catalog::Catalog,
};

pub(super) struct QueuedMigrations {
    /// The hash of the history that they follow, and the position of the first.
    basis: ([u8; 32], Position),
    texts: Vec<String>,
    /// Those that are refused have no part in it.
    pub schema: Schema,
    /// The device's own checker must not get ahead of its schema.
    pub checker: SchemaChecker,
}

impl QueuedMigrations {
    /// Goes on from what is `known`, if these `texts` start with its own.
    pub fn of(
        known: Option<Self>,
        catalog: &Catalog,
        position: Position,
        texts: &[String],
    ) -> Self {
        let basis = (catalog.history_hash(), position);
        let known = known.filter(|it| it.basis == basis && texts.starts_with(&it.texts));
        let mut queued = known.unwrap_or_else(|| Self {
            basis,
            texts: Vec::new(),
            schema: catalog.schema().clone(),
            checker: SchemaChecker::default(),
        });
        for ddl in &texts[queued.texts.len()..] {
            let (schema, checker) = (&queued.schema, &mut queued.checker);
            if let Ok((migrated, _)) =
                schema.migrate_with(checker, ddl, position, TextRules::NEWEST)
            {
                queued.schema = migrated;
            }
            queued.texts.push(ddl.clone());
        }
        queued
    }
}
