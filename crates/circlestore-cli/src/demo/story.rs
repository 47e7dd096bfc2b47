//! A morning at Larkspur Home Care.

use circlestore::{Audience, CircleId};

use super::{evidence::parts_table, stage::DemoSetup};
use crate::{CommandFailure, Result};

const SCHEMA: &str = include_str!("../../../../examples/larkspur/schema.sql");
const EVERYONE: [&str; 3] = ["ada", "ben", "cleo"];
const TEAM: &str = "Team Rosa";

/// What a person can paste when the story is over. It lets Cleo back in, and she gets the note that
/// she missed.
pub const BY_HAND: [&str; 5] = [
    "circlestore -C ben circle add 'Team Rosa' Cleo",
    "circlestore -C ben sync",
    "circlestore -C cleo sync",
    "circlestore -C cleo sql 'SELECT body FROM note'",
    "circlestore -C ada conflicts",
];

pub fn tell(stage: &mut DemoSetup) -> Result<()> {
    stage.say(&format!(
        "Larkspur Home Care shares one SQL database. Ada runs the office; Ben and Cleo are nurses. Each command \
         below really runs, in {}, and each ✓ is checked there.",
        stage.folder.display()
    ))?;
    a_store(stage)?;
    let team = a_circle(stage)?;
    one_verdict(stage, team)?;
    a_spanning_write(stage, team)?;
    what_the_relay_stores(stage)?;
    a_removal(stage, team)
}

fn a_store(stage: &mut DemoSetup) -> Result<()> {
    stage.scene("One store, on three devices")?;
    std::fs::write(stage.folder.join("schema.sql"), SCHEMA)
        .map_err(CommandFailure::system("write the schema"))?;
    stage.start_relay()?;
    let url = format!("ws://{}", stage.address());
    stage.show(
        "ada",
        &[
            "init",
            "--relay",
            &url,
            "--schema",
            "schema.sql",
            "--user",
            "Ada",
        ],
    )?;
    let patient =
        "\nINSERT INTO patient (id, mrn, name) VALUES ('rosa', 'MRN-1042', 'Rosa Marchetti')";
    stage.show("ada", &["sql", patient])?;
    let code = stage.show("ada", &["invite", "Ben"])?;
    stage.show("ben", &["join", &code])?;
    let code = stage.quietly("ada", &["invite", "Cleo"])?;
    stage.show("cleo", &["join", &code])?;
    stage.say("A keeper is in no circle. It publishes the store's checkpoints, so that new devices need not replay the log.")?;
    let code = stage.quietly("ada", &["invite", "Keeper"])?;
    stage.quietly("keeper", &["join", &code])?;
    stage.sync(&["ada"])?;
    stage.show("ada", &["keeper", "trust", "Keeper"])?;
    stage.sync(&["ada"])?;
    stage.start_keeper("keeper")?;
    stage.sync(&EVERYONE)?;
    let is_shared =
        stage.count("cleo", "patient")? == 1 && stage.agree(&EVERYONE, Audience::Store)?;
    stage.check(
        "all three devices hold the patient, with one digest of the store's rows",
        is_shared,
    )
}

fn a_circle(stage: &mut DemoSetup) -> Result<Audience> {
    stage.scene("A circle keeps its rows private")?;
    stage.say(
        "Rosa's care team is Ben and Cleo. Ada is the store's admin, and still an outsider.",
    )?;
    stage.show("ada", &["creators", "add", "Ben"])?;
    stage.sync(&["ada", "ben"])?;
    let created = stage.show("ben", &["circle", "create", TEAM])?;
    let mut words = created.split([' ', ':']);
    let team: CircleId =
        (words.find_map(|word| word.parse().ok())).expect("`circle create` prints the id");
    stage.show("ben", &["circle", "add", &team.to_string(), "Cleo"])?;
    let medication = format!(
        "\nINSERT INTO medication (circle, patient, drug, dosage)\n\
         VALUES ('{team}', 'rosa', 'Warfarin', '5 mg')"
    );
    stage.show("ben", &["sql", &medication])?;
    stage.sync(&["ben", "ada"])?;
    stage.show("cleo", &["sync"])?;
    for who in ["cleo", "ada"] {
        stage.show(
            who,
            &["sql", "SELECT patient, drug, dosage FROM medication"],
        )?;
    }
    let is_private =
        stage.words_in("cleo", &["Warfarin"])? == 1 && stage.words_in("ada", &["Warfarin"])? == 0;
    stage.check(
        "the drug is on Cleo's device, and in none of the files on Ada's",
        is_private,
    )?;
    Ok(team.into())
}

fn one_verdict(stage: &mut DemoSetup, team: Audience) -> Result<()> {
    stage.scene("An outsider and an insider reach one verdict")?;
    stage.say(
        "Nobody may be booked twice: UNIQUE (carer, starts_at). Offline, Ada and Ben both book Cleo for nine \
         o'clock, and Ben adds a private note in the same transaction. Ada gets back online first.",
    )?;
    let booking = |id| {
        format!(
            "\nINSERT INTO visit (id, patient, carer, starts_at)\nVALUES ('{id}', 'rosa', 'Cleo', '09:00')"
        )
    };
    let note = format!(
        "INSERT INTO note (circle, visit, body)\nVALUES ('{team}', 'by-ben', 'Bring the INR kit')"
    );
    stage.show("ada", &["sql", &booking("by-ada")])?;
    stage.show("ben", &["sql", &format!("{};\n{note}", booking("by-ben"))])?;
    stage.show("ada", &["sync"])?;
    stage.show("ben", &["sync"])?;
    stage.sync(&EVERYONE)?;
    for who in ["ada", "cleo"] {
        stage.show(
            who,
            &["sql", "SELECT table_name, error FROM circlestore_conflicts"],
        )?;
    }

    let verdict =
        "SELECT * FROM circlestore_conflicts WHERE audience = 'store' AND error = 'UniqueTaken'";
    let (outside, inside) = (stage.rows("ada", verdict)?, stage.rows("cleo", verdict)?);
    let is_one =
        outside.len() == 1 && outside == inside && stage.agree(&EVERYONE, Audience::Store)?;
    stage.check(
        "Ada and Cleo each worked out the same verdict: Ben's booking lost",
        is_one,
    )?;
    let is_kept = stage.count("ben", "note")? == 0
        && stage.count(
            "cleo",
            "circlestore_conflicts WHERE content LIKE '%INR kit%'",
        )? == 1
        && stage.words_in("ada", &["INR kit"])? == 0
        && stage.agree(&["ben", "cleo"], team)?;
    stage.check(
        "his note lost with it, and its text is kept for the circle alone",
        is_kept,
    )
}

fn a_spanning_write(stage: &mut DemoSetup, team: Audience) -> Result<()> {
    stage.scene("One write spans the store and the circle")?;
    let visit = format!(
        "\nUPDATE visit SET status = 'done' WHERE id = 'by-ada';\n\
         INSERT INTO note (circle, visit, body)\n\
         VALUES ('{team}', 'by-ada', 'Bruising on left arm')"
    );
    stage.show("cleo", &["sql", &visit])?;
    stage.sync(&["cleo", "ben", "ada"])?;
    for who in ["ben", "ada"] {
        stage.show(
            who,
            &[
                "sql",
                "\nSELECT carer, status, body FROM visit LEFT JOIN note ON visit = visit.id",
            ],
        )?;
    }
    let is_split = stage.count(
        "ben",
        "visit JOIN note ON visit = visit.id WHERE status = 'done'",
    )? == 1
        && stage.agree(&["ben", "cleo"], team)?
        && stage.count("ada", "visit WHERE status = 'done'")? == 1
        && stage.words_in("ada", &["Bruising"])? == 0;
    stage.check(
        "Ben has both halves; Ada sees that the visit is done, and never got the note",
        is_split,
    )
}

fn what_the_relay_stores(stage: &mut DemoSetup) -> Result<()> {
    stage.scene("What the relay really stores")?;
    stage.say(
        "Kill it, and read every write out of its folder: ids, order and sizes, and sealed bytes.",
    )?;
    stage.kill_relay()?;
    let ben = stage.device("ben")?;
    let log = stage.log(ben.store())?;
    stage.print(parts_table(&log))?;

    let words = [
        "Marchetti",
        "MRN-1042",
        "Warfarin",
        "Bruising",
        "INR kit",
        TEAM,
        "medication",
        "starts_at",
    ];
    let is_blind =
        stage.words_in("ben", &words)? == words.len() && stage.words_in("relay", &words)? == 0;
    let claim = format!(
        "its files hold none of these, and Ben's hold them all: {}",
        words.join(", ")
    );
    stage.check(&claim, is_blind)?;
    let is_whole = log.last().map(|record| record.position()) == Some(ben.status()?.position);
    stage.check(
        &format!(
            "all {} entries that it had acknowledged survived the kill",
            log.len()
        ),
        is_whole,
    )?;
    stage.start_relay()
}

fn a_removal(stage: &mut DemoSetup, team: Audience) -> Result<()> {
    stage.scene("A removal hides rows, and deletes none")?;
    let before = stage.audience("ben", team)?;
    stage.show("ben", &["circle", "remove", TEAM, "Cleo"])?;
    stage.sync(&["ben"])?;
    stage.show("cleo", &["sync"])?;
    stage.sync(&["ben"])?;
    let is_untouched = before.as_ref().map(|held| held.digest)
        == stage.audience("ben", team)?.map(|held| held.digest);

    let note = format!(
        "\nINSERT INTO note (circle, visit, body)\nVALUES ('{team}', 'by-ada', 'Dose lowered to 4 mg')"
    );
    stage.show("ben", &["sql", &note])?;
    stage.sync(&["ben", "cleo", "ada"])?;
    for who in ["cleo", "ben"] {
        stage.show(who, &["sql", "SELECT body FROM note ORDER BY id"])?;
    }
    let is_hidden = stage.count("cleo", "note")? + stage.count("cleo", "medication")? == 0
        && stage.agree(&EVERYONE, Audience::Store)?;
    stage.check(
        "Cleo sees none of the circle's rows, and still has all of the store's",
        is_hidden,
    )?;
    stage.check(
        "Ben's digest of the circle was the same after her device had dropped them",
        is_untouched,
    )?;
    let is_rekeyed = stage.audience("ben", team)?.map(|held| held.epoch)
        > before.map(|held| held.epoch)
        && stage.words_in("cleo", &["Dose lowered"])? == 0;
    stage.check(
        "the new note is sealed with a new key, and is nowhere on her device",
        is_rekeyed,
    )
}
