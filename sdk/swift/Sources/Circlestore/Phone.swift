// React Native's module compiles this file and ApplePhone.swift too, so they use nothing else of the SDK.

import Foundation

/// What a phone's system does for a device's folder.
protocol Phone: Sendable {
    func excludeFromBackups(_ folder: URL) throws
    /// Nil only if the key store certainly has no such key.
    func key(named id: String) throws -> Data?
    func keep(_ key: Data, as id: String) throws
}

extension Phone {
    /// Keeps a folder out of backups, and returns whether there is one.
    func prepare(_ path: String, create: Bool) throws -> Bool {
        guard create || FileManager.default.fileExists(atPath: path) else { return false }
        let folder = URL(fileURLWithPath: path, isDirectory: true)
        try FileManager.default.createDirectory(at: folder, withIntermediateDirectories: true)
        try excludeFromBackups(folder)
        return true
    }

    /// The key that `makeKey` made for a folder, unless the key store has lost it.
    func findKey(_ path: String) throws -> Data? {
        let idFile = fileNamingKey(in: path)
        guard FileManager.default.fileExists(atPath: idFile.path) else { return nil }
        return try key(named: String(contentsOf: idFile, encoding: .utf8))
    }

    /// The key and its name are durable before anything is encrypted with it.
    func makeKey(_ path: String) throws -> Data {
        let idFile = fileNamingKey(in: path)
        let descriptor = open(idFile.path, O_RDWR | O_CREAT | O_CLOEXEC, 0o600)
        guard descriptor >= 0 else { throw POSIXError(POSIXErrorCode(rawValue: errno) ?? .EIO) }
        defer { close(descriptor) }
        // Two that enrol at once must end up with one key.
        guard flock(descriptor, LOCK_EX) == 0 else { throw POSIXError(POSIXErrorCode(rawValue: errno) ?? .EIO) }
        let earlier = try String(contentsOf: idFile, encoding: .utf8)
        if !earlier.isEmpty, let key = try self.key(named: earlier) { return key }

        let id = UUID().uuidString
        // Swift's default generator is the system's cryptographic one.
        let key = Data((0..<32).map { _ in UInt8.random(in: .min ... .max) })
        try keep(key, as: id)
        let file = FileHandle(fileDescriptor: descriptor)
        try file.truncate(atOffset: 0)
        try file.write(contentsOf: Data(id.utf8))
        try file.synchronize()
        return key
    }
}

/// An app's path changes when it is updated, so a file in the folder names the key.
private func fileNamingKey(in path: String) -> URL {
    URL(fileURLWithPath: path, isDirectory: true).appendingPathComponent("platform-key")
}
