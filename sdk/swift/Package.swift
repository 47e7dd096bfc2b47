// swift-tools-version:5.9
// On Linux, run ./build first. On a Mac, run ./package first; that half has never been tested.

import PackageDescription

#if os(Linux)
    let library: Target = .systemLibrary(name: "CirclestoreFFI", path: "generated")
    let linking: [LinkerSetting] = [.linkedLibrary("circlestore_mobile")]
#else
    let library: Target = .binaryTarget(name: "CirclestoreFFI", path: "CirclestoreFFI.xcframework")
    // These hold the system's root certificates.
    let linking: [LinkerSetting] = [.linkedFramework("Security"), .linkedFramework("CoreFoundation")]
#endif

let package = Package(
    name: "Circlestore",
    platforms: [.iOS(.v15), .macOS(.v12)],
    products: [.library(name: "Circlestore", targets: ["Circlestore"])],
    targets: [
        library,
        .target(name: "Circlestore", dependencies: ["CirclestoreFFI"], linkerSettings: linking),
        .executableTarget(name: "QuickStart", dependencies: ["Circlestore"], path: "examples"),
        .executableTarget(name: "Agent", dependencies: ["Circlestore"], path: "Tests/Agent"),
        .testTarget(name: "PhoneTests", dependencies: ["Circlestore"]),
    ]
)
