//! Running a guide's shell examples.

use std::{path::Path, process::Command};

use super::{Device, LARKSPUR, Ran, assert_agree, process::program};

/// The text of a page of `docs/`.
#[derive(Clone, Copy)]
pub struct Guide(pub &'static str);

impl Guide {
    pub fn blocks(self, language: &str) -> impl Iterator<Item = &'static str> {
        let fenced = self.0.split("```").skip(1).step_by(2);
        fenced.filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
    }

    /// Larkspur's, with the guide's `sql` blocks added.
    pub fn schema(self) -> String {
        [LARKSPUR].into_iter().chain(self.blocks("sql")).collect()
    }

    /// Every guide starts with the admin Ada and with Ben in the circle `$team`, and Cleo outside
    /// it. Where there are several relays, each of them has a different one.
    pub fn follow(self, ada: &Device) {
        self.follow_around(ada, "", |_| {});
    }

    /// The same for a guide to restoring. `logs` names the relays' storage, and `lose_the_relay` is
    /// run at the line of that name.
    pub fn follow_around(self, ada: &Device, logs: &str, mut lose_the_relay: impl FnMut(&Path)) {
        // The store keeps its default settings.
        let [ben, cleo] = ["ben", "cleo"].map(|name| ada.enrol(&["invite", name], name));
        Device::spread(&[ada, &ben, &cleo]);
        let team = ada.circle("team", &["ben"]);
        assert_agree(&[ada, &ben, &cleo]);

        let script: Vec<_> = self
            .blocks("sh")
            .flat_map(str::lines)
            .map(checked)
            .collect();
        let path = format!(
            "{}:{}",
            program().parent().unwrap().display(),
            std::env::var("PATH").unwrap()
        );
        let folder = ada.folder.parent().unwrap();
        for (index, script) in script.split(|line| line == "lose_the_relay").enumerate() {
            if index > 0 {
                lose_the_relay(folder);
            }
            let mut shell = Command::new("bash");
            shell.args(["-exc", &script.join("\n")]).current_dir(folder);
            let ran = Ran::of(
                shell
                    .env("PATH", &path)
                    .env("team", &team)
                    .env("LOGS", logs),
            );
            assert!(ran.status.success() && !script.is_empty(), "{}", ran.stderr);
        }
        assert_agree(&[ada, &ben, &cleo]);
    }
}

/// A line that ends in `# → text` must print that text. It may fail, and any other line must
/// succeed.
fn checked(line: &str) -> String {
    match line.split_once("# → ") {
        Some((command, text)) => {
            format!(r#"said=$({command} 2>&1 || true); grep -qF -- '{text}' <<< "$said""#)
        }
        None => line.to_owned(),
    }
}
