# Installs what ./run lacks on Debian 12: system packages with apt, the rest under .tools/.
# Sourced with $root set to the checkout. Progress goes to stderr, so stdout stays the command's own.

tools=$root/.tools

need_packages() {
  local missing=() package sudo=()
  for package in "$@"; do
    [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  if ! command -v apt-get >/dev/null; then
    echo "No apt here: assuming that the equivalents of ${missing[*]} are installed." >&2
    return 0
  fi
  ((EUID == 0)) || sudo=(sudo)
  echo "Installing ${missing[*]}" >&2
  "${sudo[@]}" apt-get -qq update >&2
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq -y -o DPkg::Lock::Timeout=600 install --no-install-recommends "${missing[@]}" >&2
}

# SQLite's bindings need libclang, SQLCipher needs OpenSSL, and the etcd client needs protoc.
need_rust_build() {
  need_packages build-essential pkg-config libclang-dev libssl-dev protobuf-compiler libprotobuf-dev
}
