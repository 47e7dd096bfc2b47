//! Scenes in which a circle's members have read a migration that the store then loses.

use circlestore::Audience;

use super::{ADMIN, BEA, CY, Restore, Scene, play};
use crate::violation::Checked;

const NEW_COLUMN: &str = "ALTER TABLE note ADD COLUMN lost INTEGER DEFAULT 7";
const NEW_TABLE: &str = "CREATE TABLE lost (audience TEXT NOT NULL REFERENCES circlestore_circles,
    id INTEGER NOT NULL, PRIMARY KEY (audience, id))";

/// When Cy writes a note in the circle.
#[derive(Clone, Copy)]
enum Written {
    BeforeTheMigration,
    /// In one transaction with these statements.
    AfterItWith(&'static str),
}

impl Scene {
    /// The store resumes from before a migration. Returns Cy's note, which only Bea still has.
    fn lose_migration(&mut self, lost: &str, written: Written) -> Checked<usize> {
        let laptop = self.story.link(ADMIN)?;
        self.backup = self.story.back_up()?;
        self.sync(&[])?;
        if let Written::BeforeTheMigration = written {
            self.write(CY, self.team, "")?;
            self.sync(&[BEA, CY])?;
        }
        self.story.ask(laptop, lost.into(), |it| it.migrate(lost))?;
        self.sync(&[BEA, CY])?;
        if let Written::AfterItWith(more) = written {
            self.write(CY, self.team, more)?;
            self.sync(&[BEA, CY])?;
        }
        for player in [laptop, CY] {
            self.story.stage.set_online(player, false);
            self.story.stage.players[player].is_gone = true;
        }
        self.lose(Restore::Declared)?;
        self.sync(&[ADMIN, BEA])?;
        self.story.restart(ADMIN, Audience::Store, Some(ADMIN))?;
        self.sync(&[ADMIN])?;
        Ok(self.story.writes.len() - 1)
    }

    /// The same, and another migration then takes its place, with `other` for the name `lost`.
    fn replace_migration(&mut self, lost: &str, written: Written) -> Checked<usize> {
        let note = self.lose_migration(lost, written)?;
        let other = lost.replace("lost", "other").replace(" DEFAULT 7", "");
        self.story
            .ask(ADMIN, other.clone(), |it| it.migrate(&other))?;
        self.sync(&[ADMIN])?;
        self.sync(&[ADMIN, BEA])?;
        Ok(note)
    }

    fn end_with_only_listed(&mut self, note: usize) -> Checked {
        assert_eq!(self.end()?.verdicts.get(&(note, self.team)), None);
        assert!(self.story.view(BEA)?.listed.contains(&(note, self.team)));
        Ok(())
    }
}

/// [seeds-17]
#[test]
fn a_value_in_a_lost_column_does_not_land_in_the_column_that_takes_its_place() {
    play(|it| {
        let note = it.replace_migration(NEW_COLUMN, Written::AfterItWith(""))?;
        it.end_with_only_listed(note)
    });
}

#[test]
fn a_row_of_a_lost_table_does_not_land_in_the_table_that_takes_its_place() {
    play(|it| {
        let row = Written::AfterItWith("INSERT INTO lost SELECT audience, id FROM note");
        let note = it.replace_migration(NEW_TABLE, row)?;
        let device = it.story.stage.device(BEA);
        assert_eq!(device.query("SELECT * FROM other", &[])?.rows.len(), 0);
        it.end_with_only_listed(note)
    });
}

#[test]
fn a_copy_is_a_source_if_its_last_write_came_before_the_lost_migration() {
    for lost in [NEW_COLUMN, NEW_TABLE] {
        for lose in [Scene::lose_migration, Scene::replace_migration] {
            play(|it| {
                let note = lose(it, lost, Written::BeforeTheMigration)?;
                it.end_with_applied(note)
            });
        }
    }
}

#[test]
fn a_copy_is_a_source_if_the_lost_migration_added_only_to_the_stores_own_tables() {
    for column in ["lost", "lost_dropoff"] {
        play(|it| {
            let lost = format!("ALTER TABLE parent ADD COLUMN {column} INTEGER");
            let note = it.replace_migration(&lost, Written::AfterItWith(""))?;
            it.end_with_applied(note)
        });
    }
}
