# What the Kotlin, Swift and Python SDKs build from crates/circlestore-uniffi. Sourced from an SDK's folder.

root=$(cd ../.. && pwd)
# shellcheck source=deploy/tools.sh
source "$root/deploy/tools.sh"

# Sets $library, which is that of crates/circlestore-mobile unless the argument names another crate.
build_library() {
  build_release
  library=$built/libcirclestore_${1:-mobile}
  [[ -f $library.so ]] && library+=.so || library+=.dylib
}

# copy_library FOLDER. Only the debugging symbols go: the others are what the app calls.
copy_library() {
  mkdir -p "$1"
  strip -S -o "$1/${library##*/}" "$library"
}

# The tool and the crate must be of one version.
need_uniffi_bindgen() {
  local version
  version=$(cargo pkgid --manifest-path "$root/Cargo.toml" uniffi)
  version=${version##*@}
  [[ $("$tools/bin/uniffi-bindgen" --version 2>/dev/null) == "uniffi-bindgen $version" ]] ||
    cargo install uniffi --version "$version" --locked --features cli --debug --bin uniffi-bindgen --root "$tools" >&2
}

# generate LANGUAGE FOLDER
generate() {
  need_uniffi_bindgen
  "$tools/bin/uniffi-bindgen" generate "$library" --language "$1" --out-dir "$2" --no-format
}

# For the tests, when sdk/test has not named a relay.
export CIRCLESTORE=${CIRCLESTORE:-$built/circlestore}
