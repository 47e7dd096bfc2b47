// swift-tools-version:5.9
// On Linux, run ./build first. On a Mac, run ./package first; that half has never been tested.

import PackageDescription

#if os(Linux)
    let libraries: [Target] = [.systemLibrary(name: "CirclestoreFFI", path: "generated")]
    let native: [Target.Dependency] = ["CirclestoreFFI"]
    let linking: [LinkerSetting] = [.linkedLibrary("circlestore_mobile")]
#else
    let libraries: [Target] = ["CirclestoreFFI", "CirclestoreMac"].map { .binaryTarget(name: $0, path: "\($0).xcframework") }
    let native: [Target.Dependency] = [
        .target(name: "CirclestoreFFI", condition: .when(platforms: [.iOS])),
        .target(name: "CirclestoreMac", condition: .when(platforms: [.macOS])),
    ]
    // These hold the system's root certificates.
    let linking: [LinkerSetting] = [.linkedFramework("Security"), .linkedFramework("CoreFoundation")]
#endif

let package = Package(
    name: "Circlestore",
    platforms: [.iOS(.v15), .macOS(.v12)],
    products: [.library(name: "Circlestore", targets: ["Circlestore"])],
    targets: libraries + [
        .target(name: "Circlestore", dependencies: native, linkerSettings: linking),
        .executableTarget(name: "QuickStart", dependencies: ["Circlestore"], path: "examples"),
        .executableTarget(name: "Agent", dependencies: ["Circlestore"], path: "Tests/Agent"),
        .testTarget(name: "PhoneTests", dependencies: ["Circlestore"]),
    ]
)
