// UNTESTED: this file has never been compiled, since that needs a Mac.

#if os(iOS)
    import BackgroundTasks
    import UIKit

    /// iOS allows about 30 seconds, and a transaction that is under way must still end.
    private let backgroundSeconds: TimeInterval = 20

    @available(iOSApplicationExtension, unavailable)
    extension Core {
        /// Call it when the app enters the background. It sends what is pending, and leaves no lock for iOS to
        /// kill the app for. `setOnScreen(onScreen: true)` undoes it.
        @MainActor public func enterBackground() async {
            let app = UIApplication.shared
            let task = app.beginBackgroundTask { self.stopBackgroundSync() }
            _ = await syncOffScreen()
            app.endBackgroundTask(task)
        }

        /// Syncs as one of BGTaskScheduler's tasks, and completes the task.
        @MainActor public func run(_ task: BGTask) async {
            task.expirationHandler = { self.stopBackgroundSync() }
            task.setTaskCompleted(success: await syncOffScreen())
        }

        @MainActor private func syncOffScreen() async -> Bool {
            try? await setOnScreen(onScreen: UIApplication.shared.applicationState != .background)
            return (try? await syncInBackground(timeout: backgroundSeconds)) ?? false
        }

        /// A background sync with no time disconnects at once, which ends the others.
        private func stopBackgroundSync() {
            Task { _ = try? await syncInBackground(timeout: 0) }
        }
    }
#endif
