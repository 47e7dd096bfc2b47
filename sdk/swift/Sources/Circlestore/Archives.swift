/// Told how many rows have been handled, and of how many.
public typealias OnProgress = @Sendable (_ done: UInt64, _ total: UInt64) -> Void

extension Core {
    /// Syncs, and moves the rows that are older than their table's `keep` to archives, wherever this user may.
    @discardableResult
    public func retire(dryRun: Bool = false, onProgress: OnProgress? = nil) async throws -> Retired {
        try await retiringJob(dryRun: dryRun).finish(onProgress, outcome: \.retired)
    }

    /// Runs one query of the retired rows whose times are from `from` to `to`. It fetches the archives that it needs.
    public func queryArchives(
        _ sql: String, _ parameters: [any Parameter] = [], circle: String? = nil, from: String? = nil,
        to: String? = nil, onProgress: OnProgress? = nil
    ) async throws -> [Row] {
        let values = parameters.map(\.sqlValue)
        let job = archiveQueryJob(sql: sql, parameters: values, circle: circle, start: from, end: to)
        return try await job.finish(onProgress, outcome: \.rows).named
    }

    /// Queues the write that brings back all the rows of an archive, by its id in `circlestore_archives`.
    @discardableResult
    public func restoreArchive(_ archive: String) async throws -> Undone {
        try await archiveRestoreJob(archive: archive).finish(nil, outcome: \.undone)
    }
}

extension CoreArchiveJob {
    fileprivate func finish<T>(_ onProgress: OnProgress?, outcome: (ArchiveStep) -> T?) async throws -> T {
        var told: UInt64 = 0
        while true {
            try Task.checkCancellation()
            let step = try await advance()
            if let found = outcome(step) { return found }
            if step.done != told { onProgress?(step.done, step.total) }
            told = step.done
        }
    }
}
