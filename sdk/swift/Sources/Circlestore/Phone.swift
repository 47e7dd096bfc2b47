import Foundation

/// What a phone's system does for a device's folder.
protocol Phone: Sendable {
    func excludeFromBackups(_ folder: URL) throws
    /// Nil only if the key store certainly has no such key.
    func key(named id: String) throws -> Data?
    func keep(_ key: Data, as id: String) throws
}

enum Platform {
    #if os(iOS)
        @TaskLocal static var phone: (any Phone)? = ApplePhone()
    #else
        @TaskLocal static var phone: (any Phone)? = nil
    #endif
}

extension Options {
    /// Keeps a phone's folder out of backups, and adds its key unless the app has given one. Only a new device gets a
    /// new key, so a folder that was made in the clear still opens.
    func protecting(_ path: String, enrols: Bool) async throws -> Options {
        let files = FileManager.default
        guard let phone = Platform.phone, enrols || files.fileExists(atPath: path) else { return self }
        let folder = URL(fileURLWithPath: path, isDirectory: true)
        // An app's path changes when it is updated, so a file in the folder names the key.
        let idFile = folder.appendingPathComponent("platform-key")
        var options = self
        do {
            try files.createDirectory(at: folder, withIntermediateDirectories: true)
            try phone.excludeFromBackups(folder)
            if key == nil, files.fileExists(atPath: idFile.path) {
                options.key = try phone.key(named: String(contentsOf: idFile, encoding: .utf8))
            }
            if options.key == nil, enrols, try await holdsNoDevice(path) {
                options.key = try makeKey(phone, idFile: idFile)
            }
        } catch let error where !(error is CirclestoreError) {
            throw CirclestoreError.StorageFailed(message: "cannot protect the folder \(path) (\(error))")
        }
        return options
    }
}

/// Any other failure is thrown, since a guess could leave a new device in the clear.
private func holdsNoDevice(_ path: String) async throws -> Bool {
    do {
        try await Core.openInFolder(folder: path, options: Options(online: false)).close()
        return false
    } catch CirclestoreError.NotJoined {
        return false
    } catch CirclestoreError.NoDevice {
        return true
    }
}

/// The key and its name are durable before anything is encrypted with it.
private func makeKey(_ phone: any Phone, idFile: URL) throws -> Data {
    let descriptor = open(idFile.path, O_RDWR | O_CREAT | O_CLOEXEC, 0o600)
    guard descriptor >= 0 else { throw POSIXError(POSIXErrorCode(rawValue: errno) ?? .EIO) }
    defer { close(descriptor) }
    // Two that enrol at once must end up with one key.
    guard flock(descriptor, LOCK_EX) == 0 else { throw POSIXError(POSIXErrorCode(rawValue: errno) ?? .EIO) }
    let earlier = try String(contentsOf: idFile, encoding: .utf8)
    if !earlier.isEmpty, let key = try phone.key(named: earlier) { return key }

    let id = UUID().uuidString
    // Swift's default generator is the system's cryptographic one.
    let key = Data((0..<32).map { _ in UInt8.random(in: .min ... .max) })
    try phone.keep(key, as: id)
    let file = FileHandle(fileDescriptor: descriptor)
    try file.truncate(atOffset: 0)
    try file.write(contentsOf: Data(id.utf8))
    try file.synchronize()
    return key
}
