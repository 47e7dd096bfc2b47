# UNTESTED: CocoaPods has never run this.

require "json"

package = JSON.parse(File.read(File.join(__dir__, "package.json")))
framework = "dist/native/libraries/CirclestoreC.xcframework"
unless File.exist?(File.join(__dir__, framework))
  raise "This copy of circlestore has no library for iOS. Install the archive that `sdk/react-native/package ios` makes."
end

Pod::Spec.new do |spec|
  spec.name = "RNCirclestore"
  spec.version = package["version"]
  spec.summary = package["description"]
  spec.license = package["license"]
  # CocoaPods demands these three, and uses none of them for a pod in node_modules.
  spec.authors = "Circlestore"
  spec.homepage = "https://circlestore.invalid"
  spec.source = { git: "" }

  spec.platforms = { ios: min_ios_version_supported }
  spec.swift_version = "5.9"
  spec.source_files = "dist/native/{cpp,ios}/*.{h,cpp,mm,swift}"
  # Swift would otherwise import the C++ header.
  spec.private_header_files = "dist/native/cpp/*.h"
  spec.vendored_frameworks = framework
  spec.frameworks = "Security", "UIKit"
  install_modules_dependencies(spec)
end
