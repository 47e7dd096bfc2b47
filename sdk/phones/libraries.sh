# UNTESTED, since it needs Android's NDK or a Mac. Builds a crate's library for phones. Sourced after deploy/tools.sh.

# build_for_android CRATE FOLDER: for all four processors, since an app that lacks one installs there and then crashes.
build_for_android() (
  # Before 1.98, Rust's file locks fail on Android as unsupported, so no device's folder would open.
  if (($(rustc --version | cut -d. -f2) < 98)); then
    echo "Building for Android needs Rust 1.98 or later." >&2
    exit 1
  fi
  cd "$root"
  rustup target add {aarch64,i686,x86_64}-linux-android armv7-linux-androideabi
  cargo ndk --platform 26 -t arm64-v8a -t armeabi-v7a -t x86 -t x86_64 -o "$2" build --release -p "circlestore-$1"
)

# build_xcframework CRATE OUTPUT HEADER: for iOS and its simulator. The framework is dynamic, so
# that it keeps its SQLite to itself. With a static library, the app's linker could choose Apple's.
build_xcframework() (
  cd "$root"
  export IPHONEOS_DEPLOYMENT_TARGET=15.0
  name=$(basename "$2" .xcframework)
  slices=()
  for platform in iPhoneOS iPhoneSimulator; do
    triples=(aarch64-apple-ios)
    [[ $platform == iPhoneOS ]] || triples=(aarch64-apple-ios-sim x86_64-apple-ios)
    dylibs=()
    for triple in "${triples[@]}"; do
      rustup target add "$triple"
      cargo build --release -p "circlestore-$1" --target "$triple"
      dylibs+=("$target/$triple/release/libcirclestore_$1.dylib")
    done
    framework=$target/frameworks/$platform/$name.framework
    mkdir -p "$framework"/{Headers,Modules}
    lipo -create "${dylibs[@]}" -output "$framework/$name"
    install_name_tool -id "@rpath/$name.framework/$name" "$framework/$name"
    cp "$3" "$framework/Headers/"
    echo "framework module $name { header \"${3##*/}\" export * }" >"$framework/Modules/module.modulemap"
    sed "s/@NAME@/$name/g; s/@PLATFORM@/$platform/" sdk/phones/Info.plist >"$framework/Info.plist"
    cp sdk/phones/PrivacyInfo.xcprivacy "$framework/"
    slices+=(-framework "$framework")
  done
  rm -rf "$2"
  xcodebuild -create-xcframework "${slices[@]}" -output "$2"
)
