//! The examples in `docs/guide/schema.md` do what it says.

use circlestore_protocol::Position;
use circlestore_rows::schema::Schema;

use crate::{accepted, names};

const GUIDE: &str = include_str!("../../../../docs/guide/schema.md");

fn blocks(page: &'static str, language: &str) -> impl Iterator<Item = &'static str> {
    page.split("```")
        .skip(1)
        .step_by(2)
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// Each example builds on those before it that were accepted. Returns the schema that they add up to.
fn follow(page: &'static str) -> Schema {
    let mut so_far = String::new();
    for example in blocks(page, "sql") {
        let heading = example.lines().next().unwrap();
        let expected: Vec<_> = heading.split("refused: ").skip(1).collect();
        let found = match heading.starts_with("-- migration") {
            true => names(accepted(&so_far).migrate(example, Position(1))),
            false => names(Schema::check(&format!("{so_far}{example}"))),
        };
        assert_eq!(found, expected, "{example}");
        so_far += if expected.is_empty() { example } else { "" };
    }
    accepted(&so_far)
}

#[test]
fn every_example_is_accepted_or_refused_as_it_says() {
    assert!(follow(GUIDE).tables.len() > 3);
    assert!(follow(include_str!("examples.md")).tables.len() > 5);
}

#[test]
fn the_error_is_printed_as_the_guide_shows_it() {
    let sql: String = blocks(GUIDE, "sql").take(2).collect();
    assert_eq!(
        Schema::check(&sql).unwrap_err().to_string(),
        blocks(GUIDE, "text").next().unwrap().trim_end()
    );
}
