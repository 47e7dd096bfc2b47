//! A test that no import cycle crosses the top-level modules of this crate or of the relay, or the
//! folders of `circlestore-rows`, and that sending keeps to its own folder.
//!
//! It reads the source as text. A name that `lib.rs` exports counts for the module that it comes
//! from. Comments and unit tests do not count.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

/// For each top-level module, the others that it names.
type Imports = BTreeMap<String, BTreeSet<String>>;

#[test]
fn no_import_cycle_crosses_the_top_level_modules() {
    let imports = imports_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    // This one is only ever imported as `crate::Device`, so it shows that exports are followed.
    assert!(imports["sync"].contains("api"));
    assert_eq!(in_cycles(imports), Imports::new());
}

#[test]
fn no_import_cycle_crosses_the_relays_modules() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../circlestore-relay/src");
    let imports = imports_in(&source);
    assert!(imports["session"].contains("log"));
    assert_eq!(in_cycles(imports), Imports::new());
}

/// The schema is in a cycle with a few single files, such as those of errors and merge rules.
#[test]
fn the_schema_is_the_only_folder_of_the_rows_that_is_in_a_cycle() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../circlestore-rows/src");
    let modules = in_cycles(imports_in(&source)).into_keys();
    let folders = Vec::from_iter(modules.filter(|it| source.join(it).is_dir()));
    assert_eq!(folders, ["schema"]);
}

/// So what it plans follows from the database, the rosters and the situation that it is given.
#[test]
fn the_planner_of_sending_can_change_nothing_and_knows_no_connection() {
    let code = code_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src/sync/send/plan"));
    let named = BTreeSet::from_iter(words(&code));
    assert!(named.contains("Situation"));
    let barred = [
        "Syncer",
        "Session",
        "ReceiveBatch",
        "Sender",
        "Pipeline",
        "Device",
        "Outgoing",
        "now_ms",
    ];
    assert_eq!(barred.iter().find(|it| named.contains(*it)), None);
    for changed in ["&mut Database", "&mut SyncState", ".run(", ".put("] {
        assert!(!code.contains(changed), "{changed}");
    }
}

/// The compiler then keeps the rest of the syncer to what `send/mod.rs` exports.
#[test]
fn sending_shows_the_rest_of_the_syncer_no_module_and_no_field_of_its_state() {
    let send = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/sync/send");
    let modules = code_in(&send.join("mod.rs"));
    assert_eq!(modules.lines().find(|it| it.contains(") mod ")), None);
    let sender = code_in(&send.join("sender.rs"));
    let (_, fields) = sender.split_once("struct Sender {").unwrap();
    let (fields, _) = fields.split_once('}').unwrap();
    assert!(!fields.replace("pub(super)", "").contains("pub"));
}

#[test]
fn the_way_of_an_ordinary_write_names_no_copy_undo_or_recovery() {
    let receive = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/sync/receive");
    let barred = [
        "copies",
        "OtherCopies",
        "Undo",
        "recovery",
        "legacy_restarts",
    ];
    for file in ["inbound.rs", "writes.rs", "sequences.rs"] {
        let code = code_in(&receive.join(file));
        assert_eq!(words(&code).find(|it| barred.contains(it)), None, "{file}");
    }
}

#[test]
fn a_cycle_through_a_nested_import_is_found() {
    let named =
        first_names("use crate::{ Error, storage::{keys, Item}, sync::Syncer }; crate::api::f()");
    assert_eq!(named, ["Error", "storage", "sync", "api"]);
    let imports = [("api", "storage"), ("storage", "api"), ("sync", "api")];
    let imports = imports.map(|(from, to)| (from.to_owned(), BTreeSet::from([to.to_owned()])));
    assert_eq!(
        Vec::from_iter(in_cycles(imports.into()).into_keys()),
        ["api", "storage"]
    );
}

/// Drops the modules that import none of the rest, or that none of the rest imports, until only
/// cycles are left.
fn in_cycles(mut imports: Imports) -> Imports {
    loop {
        let before = imports.clone();
        imports.retain(|module, named| {
            named.retain(|it| before.contains_key(it));
            !named.is_empty() && before.values().any(|it| it.contains(module))
        });
        if imports == before {
            return imports;
        }
    }
}

fn imports_in(source: &Path) -> Imports {
    let root = code_in(&source.join("lib.rs"));
    let mut exported_from = BTreeMap::new();
    for export in root.split("pub use ").skip(1) {
        let mut names = words(export.split(';').next().unwrap());
        let module = names.next().unwrap();
        exported_from.extend(names.map(|name| (name, module)));
    }
    let paths = Vec::from_iter(fs::read_dir(source).unwrap().map(|it| it.unwrap().path()));
    let name_of = |path: &Path| path.file_stem().unwrap().to_str().unwrap().to_owned();
    let modules = BTreeSet::from_iter(paths.iter().map(|path| name_of(path)));
    let mut imports = Imports::new();
    for path in paths.iter().filter(|it| !it.ends_with("layering.rs")) {
        let (module, code) = (name_of(path), code_in(path));
        let named = first_names(&code).into_iter().filter_map(|name| {
            let module = modules.get(name).map(String::as_str);
            module.or(exported_from.get(name).copied())
        });
        let others = named
            .filter(|it| *it != module)
            .map(str::to_owned)
            .collect();
        imports.insert(module, others);
    }
    imports
}

/// The code of a file, or of all those in a folder.
fn code_in(path: &Path) -> String {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.map(|it| code_in(&it.unwrap().path())).collect();
    }
    if path.extension().is_none_or(|it| it != "rs") || path.ends_with("tests.rs") {
        return String::new();
    }
    let text = fs::read_to_string(path).unwrap();
    let lines = text.lines().take_while(|line| *line != "mod tests {");
    let code = lines.filter(|line| !line.trim_start().starts_with("//"));
    code.flat_map(|line| [line, "\n"]).collect()
}

/// The name that follows each `crate::`, or that starts each path in the braces after it.
fn first_names(code: &str) -> Vec<&str> {
    let mut names = Vec::new();
    for path in code.split("crate::").skip(1) {
        names.extend(words(path).next());
        let Some(list) = path.strip_prefix('{') else {
            continue;
        };
        let mut depth = 0;
        for (index, character) in list.char_indices() {
            match character {
                '{' => depth += 1,
                '}' if depth == 0 => break,
                '}' => depth -= 1,
                ',' if depth == 0 && !list[index + 1..].trim_start().starts_with('}') => {
                    names.extend(words(&list[index..]).next())
                }
                _ => {}
            }
        }
    }
    names
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    let pieces = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    pieces.filter(|it| !it.is_empty())
}
