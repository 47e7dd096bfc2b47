# Builds Cargo's test programs, and runs them without Cargo, whose lock would let only one start while another compiles.
# A suite is one such program. It is named FOLDER:TARGET, such as circlestore-rows:fold or circlestore-rows:lib.

suite_name='def suite(package; target): (package | split("/")[-2]) + ":" + (if target.kind == ["test"] then target.name else target.kind[0] end);'

# suites GREP-ARGUMENT...: the names that match. It needs no build.
suites() {
  cargo metadata --no-deps --format-version 1 |
    jq -r "$suite_name"' .packages[] | .manifest_path as $package | .targets[] | select(.test) | suite($package; .)' | sort | grep -E "$@"
}

# build_suites CARGO-ARGUMENT...: notes each suite's name, folder and program.
build_suites() {
  need_packages sqlite3
  cargo build --workspace --tests --message-format json-render-diagnostics "$@" | jq -r "$suite_name"'
    select(.profile.test and .executable)
    | [suite(.manifest_path; .target), (.manifest_path | rtrimstr("/Cargo.toml")), .executable] | @tsv' >"$logs/suites"
}

program_of() { awk -F '\t' -v name="$1" '$1 == name { print $3 }' "$logs/suites"; }

# run_suite NAME ARGUMENT...
run_suite() (
  cd "$(awk -F '\t' -v name="$1" '$1 == name { print $2 }' "$logs/suites")"
  "$(program_of "$1")" "${@:2}"
)

# run_half_of_suite NAME 1|2
run_half_of_suite() {
  local tests
  mapfile -t tests < <(run_suite "$1" --list | sed -n 's/: test$//p' | sed -n "$2~2p")
  ((${#tests[@]}))
  run_suite "$1" --exact "${tests[@]}"
}

# stage_suites NEEDED PATTERN [WRAPPER]: makes a stage of each suite that matches and has none yet.
stage_suites() {
  local name names
  names=$(suites "$2")
  for name in $names; do
    [[ -v needs[$name] || -v needs[$name-1] ]] || stage "$name" "$1" "${@:3}" run_suite "$name"
  done
}
