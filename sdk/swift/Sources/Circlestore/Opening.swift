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

    /// Opens a device that was created or joined before. It needs no network.
    public static func open(folder: String, options: Options = Options()) async throws -> Core {
        try await openInFolder(folder: folder, options: options.protecting(folder, enrols: false))
    }
}
