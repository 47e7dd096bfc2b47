// UNTESTED: this file has never been compiled, since that needs a Mac.

import Foundation

/// The Swift SDK's `ApplePhone`, in a form that Objective-C can call. A key is in Base64, and empty if there is none.
@objc(CirclestoreFolders) public final class CirclestoreFolders: NSObject {
    @objc public static func exclude(_ folder: String, create: Bool) throws {
        _ = try ApplePhone().prepare(folder, create: create)
    }

    @objc public static func findKey(_ folder: String) throws -> String {
        try ApplePhone().findKey(folder)?.base64EncodedString() ?? ""
    }

    @objc public static func makeKey(_ folder: String) throws -> String {
        try ApplePhone().makeKey(folder).base64EncodedString()
    }
}
