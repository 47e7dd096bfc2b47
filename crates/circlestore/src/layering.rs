//! A test that no import cycle crosses the top-level modules of this crate or of the relay, or the
//! folders of `circlestore-rows`, and that syncing keeps to its layers.
//!
//! It reads the source as text. A name that `lib.rs` exports counts for the module that it comes
//! from. Comments and unit tests do not count.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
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
    let code = code_in(&sync_folder().join("send/plan"));
    let named = BTreeSet::from_iter(words(&code));
    assert!(named.contains("Situation"));
    let barred = [
        "Syncer", "Session", "Replica", "Batch", "Sender", "Pipeline", "Device", "Outgoing",
        "now_ms",
    ];
    assert_eq!(barred.iter().find(|it| named.contains(*it)), None);
    for changed in ["&mut Database", "&mut SyncState", ".run(", ".put("] {
        assert!(!code.contains(changed), "{changed}");
    }
}

/// The compiler then keeps the rest of the syncer to its methods.
#[test]
fn the_sender_shows_the_rest_of_the_syncer_no_field_of_its_state() {
    let sender = code_in(&sync_folder().join("send/sender.rs"));
    let (_, fields) = sender.split_once("struct Sender {").unwrap();
    let (fields, _) = fields.split_once('}').unwrap();
    assert!(!fields.replace("pub(super)", "").contains("pub"));
}

#[test]
fn no_import_cycle_crosses_the_files_of_syncing() {
    let imports = imports_of_sync_files();
    assert!(imports["syncer/dispatch"].contains("receive/blocks"));
    assert!(imports["replica"].contains("replica/commit"));
    assert_eq!(in_cycles(imports), Imports::new());
}

/// The table in `sync/mod.rs` is the rule, so it cannot fall out of date.
#[test]
fn each_module_of_syncing_names_only_those_below_it_in_the_table() {
    let text = fs::read_to_string(sync_folder().join("mod.rs")).unwrap();
    let rows = text.lines().filter_map(|it| it.strip_prefix("//! | `"));
    let layers = Vec::from_iter(rows.flat_map(|it| words(it.split('|').next().unwrap())));
    let place = |module: &str| layers.iter().position(|it| *it == module).expect(module);
    for (module, named) in imports_of_sync_modules() {
        let above = named.iter().find(|it| place(it) < place(&module));
        assert_eq!(above, None, "{module}");
    }
}

#[test]
fn only_the_syncer_joins_the_parts_that_load_send_and_publish() {
    let imports = imports_of_sync_modules();
    let parts = ["load", "send", "publish", "enrolment"];
    for part in parts {
        assert!(imports["syncer"].contains(part));
        let other = parts.iter().find(|it| imports[part].contains(**it));
        assert_eq!(other, None, "{part}");
    }
}

#[test]
fn the_fold_of_an_ordinary_write_names_no_copy_hold_undo_or_recovery() {
    let named = &imports_of_sync_modules()["writes"];
    let allowed = ["audiences", "batch", "body", "outcomes", "signal", "state"];
    assert_eq!(Vec::from_iter(named), allowed);
    let code = code_in(&sync_folder().join("writes"));
    let barred = ["recovery", "withheld", "is_on_hold", "successor", "Undo"];
    assert_eq!(words(&code).find(|it| barred.contains(it)), None);
}

#[test]
fn the_plan_of_an_ordinary_write_names_no_copy_or_recovery() {
    for file in ["mod.rs", "planner.rs", "order.rs", "writes.rs", "parts.rs"] {
        let code = code_in(&sync_folder().join("send/plan").join(file));
        let barred = ["recovery", "OtherCopies", "tallies", "later_deletes"];
        assert_eq!(words(&code).find(|it| barred.contains(it)), None, "{file}");
    }
}

#[test]
fn each_path_of_a_nested_import_is_found() {
    let paths = paths_in("{ Error, sync::{load::{self, work}, Syncer}, }; f()");
    assert_eq!(
        paths,
        ["Error", "sync/load", "sync/load/work", "sync/Syncer"]
    );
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

fn sync_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src/sync")
}

/// For each top-level module of `sync/`, the others that it names.
fn imports_of_sync_modules() -> Imports {
    let top = |file: &str| file.split('/').next().unwrap().to_owned();
    let mut imports = Imports::new();
    for (file, named) in imports_of_sync_files() {
        let others = named
            .iter()
            .map(|it| top(it))
            .filter(|it| *it != top(&file));
        imports.entry(top(&file)).or_default().extend(others);
    }
    imports
}

/// The same for each file, under a name such as `send/plan` or `send/plan/order`.
fn imports_of_sync_files() -> Imports {
    let mut files = BTreeMap::new();
    add_files(&sync_folder(), "", &mut files);
    // What `sync/mod.rs` exports can also be named as `crate::Syncer`, or `crate::sync::Syncer`.
    let exports = paths_in(files.remove("").unwrap().split_once("self::").unwrap().1);
    let file_of = |path: &str| {
        let name = format!("/{}", path.trim_start_matches("sync/"));
        let exported = exports.iter().find(|it| it.ends_with(&name));
        let mut path = exported
            .map(String::as_str)
            .or(path.strip_prefix("sync/"))?;
        while !files.contains_key(path) {
            path = path.rsplit_once('/')?.0;
        }
        Some(path.to_owned())
    };
    let named_by = |(file, code): (&String, &String)| {
        let own = format!("sync/{file}/");
        let parent = own[..=own.trim_end_matches('/').rfind('/').unwrap()].to_owned();
        let (code, mut paths) = (code.replace("(in crate::", "(in "), Vec::new());
        for (start, base) in [("crate::", ""), ("super::", &parent), ("self::", &own)] {
            let trees = code.split(start).skip(1).flat_map(paths_in);
            paths.extend(trees.map(|it| format!("{base}{it}")));
        }
        // A folder's own file names the others in it without an import.
        let ends = code.split("::").filter_map(|it| words(it).last());
        paths.extend(ends.map(|it| format!("{own}{it}")));
        let named = paths.iter().filter_map(|it| file_of(it));
        (file.clone(), named.filter(|it| it != file).collect())
    };
    files.iter().map(named_by).collect()
}

fn add_files(folder: &Path, module: &str, files: &mut BTreeMap<String, String>) {
    for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
        let name = match path.file_stem().unwrap().to_str().unwrap() {
            "mod" => module.to_owned(),
            stem => format!("{module}/{stem}").trim_matches('/').to_owned(),
        };
        match path.is_dir() {
            true => add_files(&path, &name, files),
            false => drop(files.insert(name, code_in(&path))),
        }
    }
}

/// The paths in the tree that `text` starts with, with `/` between their names.
fn paths_in(text: &str) -> Vec<String> {
    let (mut paths, mut prefixes, mut path) = (Vec::new(), Vec::new(), String::new());
    for character in text.chars() {
        match character {
            '{' if path.is_empty() || path.ends_with(':') => prefixes.push(path.clone()),
            ',' | '}' if !prefixes.is_empty() => {
                let prefix = prefixes.last().unwrap().clone();
                paths.extend((path != prefix).then_some(path));
                if character == '}' {
                    prefixes.pop();
                }
                path = prefixes.last().cloned().unwrap_or_default();
            }
            _ if character.is_alphanumeric() || "_:".contains(character) => path.push(character),
            _ if prefixes.is_empty() => break,
            _ => {}
        }
    }
    paths.extend((!path.is_empty()).then_some(path));
    let tidy = |it: &String| it.trim_end_matches("::self").replace("::", "/");
    paths.iter().map(tidy).collect()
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
