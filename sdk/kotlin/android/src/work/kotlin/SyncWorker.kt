// UNTESTED: WorkManager has never run this.

package circlestore.android

import android.content.Context
import androidx.work.CoroutineWorker
import androidx.work.WorkerParameters
import circlestore.Device
import kotlin.time.Duration.Companion.minutes

/** Syncs a device as WorkManager's work, and asks for another try if it did not become current. */
abstract class SyncWorker(context: Context, parameters: WorkerParameters) : CoroutineWorker(context, parameters) {
    /** The app's open device. The process may have been started for this work alone. */
    protected abstract suspend fun device(): Device

    // WorkManager allows ten minutes.
    override suspend fun doWork(): Result = if (device().syncInBackground(9.minutes)) Result.success() else Result.retry()
}
