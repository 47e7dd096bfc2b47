//! The story's end, on some seeds: the relay loses a writer's last writes, and a reader restores them after others have
//! used their keys again.

use circlestore::{Allow, Audience};

use super::{ADMIN, Story, actions};
use crate::violation::Checked;

/// It makes the lost writes, and never returns.
const AUTHOR: usize = 2;
/// The only other that has read them.
const READER: usize = 1;
/// It writes on in the resumed log.
const SUCCESSOR: usize = 3;

pub fn play(story: &mut Story) -> Checked {
    let (admin, players) = (story.stage.device(ADMIN), 0..story.stage.players.len());
    story.add(SUCCESSOR, story.circles[0])?;
    story.stage.settle()?;
    let backup = story.stage.backup();
    (players.clone()).for_each(|it| story.stage.set_online(it, [AUTHOR, READER].contains(&it)));
    (0..story.stage.rng.usize(4..16)).try_for_each(|_| actions::write(story, AUTHOR))?;
    story.stage.settle()?;

    story.stage.players[AUTHOR].is_gone = true;
    story.stage.restore(&backup)?;
    (players.clone()).for_each(|it| story.stage.set_online(it, ![AUTHOR, READER].contains(&it)));
    story.stage.let_pass(150)?;
    admin.restart(Audience::Store, None)?;
    story.stage.let_pass(300)?;
    admin.end_restart()?;
    let author = story.stage.device(AUTHOR).user()?;
    admin.revoke_with(&[author], &[], &[], Allow::DESTROY)?;
    story.stage.settle()?;
    (0..story.stage.rng.usize(4..16)).try_for_each(|_| actions::write(story, SUCCESSOR))?;
    story.stage.settle()?;
    story.stage.set_online(READER, true);
    story.stage.let_pass(300)?;
    story.stage.settle()?;

    for audience in [Audience::Store, story.circles[0].into()] {
        let restored = story.stage.device(READER).restore_voided_rows(audience)?;
        if !restored.writes.is_empty() {
            story.stage.diary.count("tokens: voided rows restored");
        }
        story.stage.settle()?;
    }
    for player in [READER, ADMIN] {
        let name = format!("r{player}, after a lost log");
        story.shown_on(player)?.check_stamps(&story.tables, &name)?;
    }
    Ok(())
}
