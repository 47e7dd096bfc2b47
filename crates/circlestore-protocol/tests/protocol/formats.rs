//! No format changes without a new version.
//!
//! `compatibility/formats/NAME-VERSION.txt` lists the definition of every type and table that a
//! format is made of. This test finds those in the source, and compares. The golden vectors and the
//! fixtures catch what a definition does not show, such as a hash's domain.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

struct Format {
    name: &'static str,
    /// The file that has its version, and the text just before the number.
    version: (&'static str, &'static str),
    /// Where its definitions are: the start of a path after `circlestore`, or a file and a type.
    places: &'static [&'static str],
}

const VERSIONS: &str = "circlestore-protocol/src/versions.rs";

/// The version whose definitions may still change. It has no list until this is raised, at its release.
const UNRELEASED: u32 = 9;

/// A definition belongs to the format that names its place most exactly.
#[rustfmt::skip]
const FORMATS: [Format; 7] = [
    Format {
        name: "wire",
        version: (VERSIONS, "/// Wire version "),
        places: &["-protocol/src/message", "-protocol/src/chunk_grant", "-protocol/src/denial", "-protocol/src/checkpoint.rs:Offer",
            "-protocol/src/versions.rs:Versions"],
    },
    Format {
        name: "store",
        version: (VERSIONS, "const NEWEST: Self = Self("),
        places: &["-protocol/", "-rows/src/part", "-rows/src/verdict", "-rows/src/value", "-rows/src/key", "-rows/src/order",
            "-rows/src/identity", "-rows/src/state/born",
            "-rows/src/checkpoint/block", "-rows/src/checkpoint/section", "-rows/src/state/reference_history", "-rows/src/state/lost",
            "-rows/src/state/versions.rs:Version", "-rows/src/schema/model.rs:TableId", "-rows/src/schema/model.rs:ReferenceId",
            "-rows/src/schema/mark", "-rows/src/schema/model.rs:KeyColumn", "-rows/src/schema/model.rs:Collation", "/src/storage/checkpoint_state.rs:Reach",
            "/src/storage/checkpoint_state.rs:Schedule", "/src/storage/checkpoint_state.rs:SealedManifest"],
    },
    Format { name: "code", version: ("circlestore-protocol/src/code.rs", "const VERSION: u32 = "), places: &["-protocol/src/code", "-protocol/src/roster/known_circles"] },
    Format {
        name: "folder",
        version: ("circlestore/src/storage/mod.rs", "const FORMAT: u32 = "),
        places: &["/", "-rows/", "-protocol/src/compose", "-protocol/src/roster/rows", "-protocol/src/roster/known_circles.rs:ExpectedCircles"],
    },
    Format { name: "page-file", version: ("circlestore-pages/src/format/header.rs", "b\"circlestore pg"), places: &["-pages/"] },
    Format {
        name: "peer",
        version: ("circlestore-cluster/src/sequencing/wire.rs", "RangeInclusive<u32> = "),
        places: &["-cluster/src/sequencing/wire", "-relay/src/routing", "-relay/src/limits/backlog.rs:RelayLoad"],
    },
    Format { name: "log", version: ("circlestore-relay/src/engine/mod.rs", "const FORMAT: i64 = "), places: &["-relay/", "-cluster/"] },
];

/// A type that is encoded, or a table, on one line and without its comments.
struct Definition {
    /// Its file and its name.
    place: String,
    text: String,
}

fn crates() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_')
        .filter(|word| !word.is_empty())
}

fn definitions_under(path: &str, found: &mut Vec<Definition>) {
    if let Ok(entries) = fs::read_dir(crates().join(path)) {
        for name in entries.map(|entry| entry.unwrap().file_name()) {
            definitions_under(&format!("{path}/{}", name.display()), found);
        }
        return;
    }
    let source = fs::read_to_string(crates().join(path)).unwrap_or_default();
    let source = source.split("#[cfg(test)]\nmod ").next().unwrap();
    let code = source.lines().map(|line| line.split("//").next().unwrap());
    let code: Vec<_> = code.map(|line| line.split("-- ").next().unwrap()).collect();
    let code = code.join("\n");
    let mut add = |name: &str, text: &str| {
        let is_kept = |word: &&str| *word != "pub" && !word.starts_with("pub(");
        let text: Vec<_> = text.split_whitespace().filter(is_kept).collect();
        found.push(Definition {
            place: format!("{}:{name}", &path["circlestore".len()..]),
            text: text.join(" ").replace(", }", " }"),
        });
    };
    for after in code.split("#[derive(").skip(1) {
        let (derives, item) = after.split_once(")]").unwrap();
        if derives.contains("Serialize") {
            let is_braced = item.find('{').is_some_and(|at| !item[..at].contains(';'));
            let end = item.find(if is_braced { "\n}" } else { ";\n" });
            let item = &item[..end.map_or(item.len(), |end| end + 2)];
            let mut words = words(item).skip_while(|word| !["struct", "enum"].contains(word));
            add(words.nth(1).unwrap(), item);
        }
    }
    if path.ends_with(".sql") && !path.contains("/conversions/")
        || path.contains("/engine/embedded/")
    {
        for (start, _) in code.match_indices("CREATE ") {
            add("", code[start..].split(';').next().unwrap());
        }
    }
}

/// The definitions of each format, in the order of [`FORMATS`].
fn definitions() -> Vec<BTreeSet<String>> {
    let mut found = Vec::new();
    for name in ["", "-cluster", "-pages", "-protocol", "-relay", "-rows"] {
        definitions_under(&format!("circlestore{name}/src"), &mut found);
    }
    let mut formats = vec![BTreeSet::new(); FORMATS.len()];
    for Definition { place, text } in found {
        let exactness = |index: &usize| {
            let starts = FORMATS[*index]
                .places
                .iter()
                .filter(|it| place.starts_with(**it));
            starts.map(|start| start.len()).max()
        };
        formats[(0..FORMATS.len()).max_by_key(exactness).unwrap()].insert(text);
    }
    formats
}

impl Format {
    fn newest(&self) -> u32 {
        let (file, before) = self.version;
        let source = fs::read_to_string(crates().join(file)).unwrap();
        let after = source.split_once(before).expect(file).1;
        let digits: String = after.chars().take_while(char::is_ascii_digit).collect();
        digits.parse().unwrap()
    }
}

#[test]
fn each_format_is_as_it_was_when_it_got_its_version() {
    for (format, now) in FORMATS.iter().zip(definitions()) {
        let (file, version) = (format.version.0, format.newest());
        let name = format!("compatibility/formats/{}-{version}.txt", format.name);
        let path = crates().join("..").join(&name);
        if version == UNRELEASED {
            continue;
        }
        if !path.exists() && std::env::var_os("UPDATE_GOLDEN").is_some() {
            fs::write(&path, Vec::from_iter(now.clone()).join("\n") + "\n").unwrap();
        }
        let listed = fs::read_to_string(&path).expect("UPDATE_GOLDEN=1 lists a new version");
        let listed: BTreeSet<_> = listed.lines().map(String::from).collect();
        assert!(
            now == listed,
            "{name} has {:#?}\nand the source has {:#?}\nRaise the version in {file}, and see \
             'Changing a format' in CONTRIBUTING.md.",
            Vec::from_iter(listed.difference(&now)),
            Vec::from_iter(now.difference(&listed)),
        );
    }
}

/// The types of the previous version that have been altered or removed. `altered.txt` says for each why old data
/// still opens.
fn altered_types() -> BTreeSet<String> {
    let list = fs::read_to_string(crates().join("../compatibility/formats/altered.txt")).unwrap();
    let lines = list.lines().filter(|line| !line.starts_with('#'));
    lines
        .filter_map(|line| Some(line.split_once(": ")?.0.to_owned()))
        .collect()
}

/// A definition without what is left of its visibilities, or the modules in its paths. Moving a type changes those, and no byte.
fn wherever_it_is(text: &str) -> String {
    let ends_a_visibility = |word: &&str| {
        let module = word
            .strip_prefix("crate::")
            .and_then(|it| it.strip_suffix(')'));
        module.is_some_and(|it| !it.contains(char::is_uppercase))
    };
    let words = Vec::from_iter(text.split(' ').filter(|it| !ends_a_visibility(it)));
    let text = words.join(" ").replace("(pub ", "(");
    let is_in_a_module = |it: char| it.is_lowercase() || it == '_';
    let parts = text.split_inclusive("::").map(|part| {
        (part.strip_suffix("::")).map_or(part, |it| it.trim_end_matches(is_in_a_module))
    });
    parts.collect()
}

/// Whether a type is as it was, but for new variants or skipped fields at its end.
fn only_adds(then: &str, now: &str) -> bool {
    let (then, now) = (&*wherever_it_is(then), &*wherever_it_is(now));
    let added = (then.strip_suffix(" }")).and_then(|it| now.strip_prefix(it)?.strip_prefix(", "));
    let is_an_enum = words(then).find(|it| ["struct", "enum"].contains(it)) == Some("enum");
    let are_skipped = |it: &str| it.matches(": ").count() == it.matches("#[serde(skip)]").count();
    then == now || added.is_some_and(|it| is_an_enum || are_skipped(it))
}

/// Messages are left out, since programs of the previous version are not served.
#[test]
fn each_stored_type_of_the_previous_version_can_still_be_read() {
    let (altered, mut unread) = (altered_types(), Vec::new());
    for (format, now) in FORMATS.iter().zip(definitions()) {
        if ["wire", "peer"].contains(&format.name) {
            continue;
        }
        let previous = format.newest() - 1;
        let name = format!("compatibility/formats/{}-{previous}.txt", format.name);
        let listed = fs::read_to_string(crates().join("..").join(&name)).unwrap();
        // A table is changed by a conversion, which the fixtures test.
        for then in listed.lines().filter(|it| !it.starts_with("CREATE ")) {
            let mut words = words(then).skip_while(|word| !["struct", "enum"].contains(word));
            if !altered.contains(words.nth(1).unwrap()) && !now.iter().any(|it| only_adds(then, it))
            {
                unread.push(format!("{name}: {then}"));
            }
        }
    }
    assert!(
        unread.is_empty(),
        "No type in the source reads the bytes of {unread:#?}\nAn encoding has no optional fields. \
         See 'Changing a format' in CONTRIBUTING.md.",
    );
}
