// The ways to get a device. On a phone each keeps the folder out of backups, and gives a new one a key.

extension Core {
    /// Creates a store on the relays, with a new device of `user` as its first admin.
    public static func create(
        folder: String, relays: [String], schema: String, user: String, token: String? = nil,
        options: Options = Options()
    ) async throws -> Core {
        try await createInFolder(
            folder: folder, relays: relays, schema: schema, user: user, token: token,
            options: options.protecting(folder, enrols: true))
    }

    /// Creates a store with the rows of the SQLite file `database`, and its schema unless another is given.
    public static func createFrom(
        folder: String, relays: [String], database: String, user: String, schema: String? = nil, token: String? = nil,
        options: Options = Options()
    ) async throws -> Core {
        try await importInFolder(
            folder: folder, relays: relays, database: database, user: user, schema: schema, token: token,
            options: options.protecting(folder, enrols: true))
    }

    /// Enrols a new device with a code, and loads what it may read. If that is cut short, call it again. It refuses
    /// a link, unless `expecting` allows one.
    public static func join(
        folder: String, code: String, relays: [String]? = nil, expecting: ExpectedCode? = nil,
        options: Options = Options()
    ) async throws -> Core {
        try await joinInFolder(
            folder: folder, code: code, relays: relays, expecting: expecting,
            options: options.protecting(folder, enrols: true))
    }

    /// Enrols a new device with an ID token that has the nonce of `beginSignIn()`. After `ApprovalNeeded`, show the
    /// attempt's approval code, and call it again. `lost` asks for an admin's approval.
    public static func signIn(
        folder: String, service: String, attempt: SignIn, token: String, lost: Bool = false,
        options: Options = Options()
    ) async throws -> Core {
        try await signInInFolder(
            folder: folder, service: service, attempt: attempt, token: token, lost: lost,
            options: options.protecting(folder, enrols: true))
    }

    /// Opens a device that was created or joined before. It needs no network.
    public static func open(folder: String, options: Options = Options()) async throws -> Core {
        try await openInFolder(folder: folder, options: options.protecting(folder, enrols: false))
    }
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
        var options = self
        do {
            guard let phone = Platform.phone, try phone.prepare(path, create: enrols) else { return self }
            options.key = try key ?? phone.findKey(path)
            if options.key == nil, enrols, try await holdsNoDevice(path) {
                options.key = try phone.makeKey(path)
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
