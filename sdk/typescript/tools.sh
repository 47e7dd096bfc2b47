# Installs what the TypeScript SDK lacks. Sourced after deploy/tools.sh.

# Debian's Node is too old, but its npm can fetch a newer one, which is published as a package.
need_node() {
  [[ ! -d $tools/node ]] || PATH=$tools/node/node_modules/.bin:$PATH
  command -v npm >/dev/null || need_packages npm ca-certificates
  (($(node -p 'parseInt(process.versions.node)') >= 20)) && return 0
  echo "Installing Node 20" >&2
  npm install --silent --prefix "$tools/node" "node-linux-$(node -p process.arch)@20" >&2
  PATH=$tools/node/node_modules/.bin:$PATH
  hash -r
}

# In the current folder.
need_npm_packages() {
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --silent --ignore-scripts >&2
}

need_chromium() {
  [[ -n ${CHROMIUM:-} ]] || need_packages chromium
}

# The tool and the crate must be of one version.
need_wasm_bindgen() {
  local version
  version=$(cargo pkgid --manifest-path "$root/Cargo.toml" wasm-bindgen)
  version=${version##*@}
  [[ $("$tools/bin/wasm-bindgen" --version 2>/dev/null) == "wasm-bindgen $version" ]] && return 0
  cargo install wasm-bindgen-cli --version "$version" --locked --debug --bin wasm-bindgen --root "$tools" >&2
}

# Cargo for WebAssembly: with rustup's target if that is installed, or else with Debian's Rust and its sources.
wasm_cargo() (
  need_packages clang-19 llvm-19
  export CC_wasm32_unknown_unknown=${CC_wasm32_unknown_unknown:-clang-19}
  export AR_wasm32_unknown_unknown=${AR_wasm32_unknown_unknown:-llvm-ar-19}
  # No schema may use these extensions, and a temporary file would not be encrypted.
  export SQLITE_WASM_RS_FLAGS="-USQLITE_ENABLE_RTREE -USQLITE_ENABLE_SESSION
    -USQLITE_TEMP_STORE -DSQLITE_TEMP_STORE=3"
  if [[ -d $(rustc --print target-libdir --target wasm32-unknown-unknown) ]]; then
    exec cargo "$@" --target wasm32-unknown-unknown
  fi
  need_packages rustc-web cargo-web rust-web-src lld-22
  RUSTC=/usr/bin/rustc RUSTC_BOOTSTRAP=1 CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER=wasm-ld-22 \
    exec /usr/bin/cargo "$@" --target wasm32-unknown-unknown -Zbuild-std=std,panic_abort
)
