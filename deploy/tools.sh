# Installs what ./run lacks on Debian 12 or 13: system packages with apt, the rest under .tools/.
# Sourced with $root set to the checkout. Progress goes to stderr, so stdout stays the command's own.

tools=$root/.tools
target=${CARGO_TARGET_DIR:-$root/target}
# Where the programs and libraries are. $CIRCLESTORE_BUILD names a folder of Cargo's that has them already, such as target/debug.
[[ ${CIRCLESTORE_BUILD:-/} == /* ]] || CIRCLESTORE_BUILD=$root/$CIRCLESTORE_BUILD
built=${CIRCLESTORE_BUILD:-$target/release}

missing_packages() {
  local package
  for package in "$@"; do
    [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || echo "$package"
  done
}

need_packages() {
  [[ -n $(missing_packages "$@") ]] || return 0
  if ! command -v apt-get >/dev/null; then
    echo "No apt here: assuming that the equivalents of $* are installed." >&2
    return 0
  fi
  # Stages of the test command run side by side, and apt does not.
  { flock 9 && install_packages "$@"; } 9<"$root/deploy/tools.sh" >&2
}

install_packages() {
  local missing sudo=() said
  mapfile -t missing < <(missing_packages "$@")
  ((${#missing[@]})) || return 0
  ((EUID == 0)) || sudo=(sudo)
  if ((EUID != 0)) && ! command -v sudo >/dev/null; then
    echo "There is no sudo. As root, run: apt-get update && apt-get install --no-install-recommends ${missing[*]}"
    return 1
  fi
  echo "Installing ${missing[*]}"
  "${sudo[@]}" apt-get -qq update
  said=$("${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq -y -o DPkg::Lock::Timeout=600 install --no-install-recommends "${missing[@]}" 2>&1 9<&-) && return 0
  echo "$said"
  return 1
}

# SQLite's bindings need libclang, and the etcd client needs protoc.
need_rust_build() {
  # Debian's usual Rust is too old. It keeps a recent one for building browsers.
  if [[ $(command -v cargo) =~ ^(/usr/bin/cargo|/bin/cargo|)$ ]]; then
    need_packages rustc-web cargo-web rustfmt-web rust-web-clippy ca-certificates
  fi
  command -v cargo >/dev/null || { echo "There is no cargo. Install Rust 1.95 or later: https://rustup.rs" >&2 && return 1; }
  need_packages build-essential pkg-config libclang-dev protobuf-compiler libprotobuf-dev
}

# Arguments choose among the targets. In a checkout the packages are always the same, since Cargo would compile what they
# share anew for each set of them. An install from git names its own in RELEASE_PACKAGES.
build_release() {
  [[ -z ${CIRCLESTORE_BUILD:-} ]] || return 0
  local packages
  read -ra packages <<<"${RELEASE_PACKAGES:-c cli lab mobile napi python}"
  need_rust_build
  cargo build --release --manifest-path "$root/Cargo.toml" "${packages[@]/#/--package=circlestore-}" "$@"
}

# Debian's Go is too old for etcd, but it can fetch a newer toolchain, which Go publishes as a module.
need_go() {
  local version=1.26.8 module
  [[ ! -x $tools/go/bin/go ]] || PATH=$tools/go/bin:$PATH
  [[ $(cd / && go env GOVERSION 2>/dev/null) =~ ^go1\.([0-9]+) ]] && ((BASH_REMATCH[1] >= 26)) && return 0
  command -v go >/dev/null || need_packages golang-go ca-certificates
  module=golang.org/toolchain@v0.0.1-go$version.linux-$(go env GOARCH)
  echo "Installing Go $version" >&2
  (cd / && GOMODCACHE=$tools/go-download GOFLAGS=-modcacherw go mod download "$module")
  # A module has no executable bits, and may not contain another go.mod.
  chmod -R +x "$tools/go-download/$module/bin" "$tools/go-download/$module/pkg/tool"
  find "$tools/go-download/$module" -name _go.mod -execdir cp {} go.mod \;
  mv "$tools/go-download/$module" "$tools/go"
  rm -rf "$tools/go-download"
  PATH=$tools/go/bin:$PATH
}

need_node_program() {
  need_go
  (cd "$root/deploy" && CGO_ENABLED=0 go build -buildvcs=false -o "$tools/bin/" ./cmd/circlestore-node)
}

# $CIRCLESTORE names a relay that is already built.
need_relay_program() {
  [[ -z ${CIRCLESTORE:-} ]] || return 0
  build_release --bin circlestore
  ln -sf "$(cd "$built" && pwd)/circlestore" "$tools/bin/circlestore"
}

# The fleet, and the program that breaks a cluster under it.
need_trial_programs() {
  need_go
  (cd "$root/deploy" && CGO_ENABLED=0 go build -buildvcs=false -o "$tools/bin/" ./cmd/circlestore-trial)
  build_release --bins
  ln -sf "$(cd "$built" && pwd)"/circlestore{,-lab} "$tools/bin/"
}

# An S3 server for the mirror's tests, named in $MINIO. Debian has none, so without micromamba it stays unset.
need_s3() {
  [[ -z ${MINIO:-} ]] || return 0
  if [[ ! -x $tools/minio/bin/minio ]]; then
    command -v micromamba >/dev/null || return 0
    echo "Installing MinIO" >&2
    micromamba create -q -y -p "$tools/minio" -c conda-forge minio-server >&2
  fi
  export MINIO=$tools/minio/bin/minio
}

# Patroni comes from PyPI: Debian's is a major version behind the one that the fault tests run.
need_postgres() {
  local wanted=$root/deploy/patroni-requirements.txt staging
  need_packages postgresql python3 python3-pip
  cmp -s "$wanted" "$tools/patroni/requirements.txt" && return 0
  echo "Installing Patroni" >&2
  mkdir -p "$tools"
  staging=$(mktemp -d "$tools/patroni.XXXXXX")
  /usr/bin/python3 -m pip install -q --root-user-action=ignore --target "$staging" -r "$wanted" >&2
  cp "$wanted" "$staging/requirements.txt"
  chmod -R a+rX "$staging"
  rm -rf "$tools/patroni"
  mv -T "$staging" "$tools/patroni"
}
