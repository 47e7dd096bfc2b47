package circlestore.android

import android.app.Activity
import android.app.Application
import android.content.Context
import android.os.Bundle
import android.util.Log
import circlestore.Device
import circlestore.Event
import circlestore.LogLevel
import java.io.File
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.distinctUntilChanged
import kotlinx.coroutines.flow.filterIsInstance
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.flow.update

/** A folder for a device. Android's backups leave it out, since a restored copy would have to become a new device. */
fun Context.circlestoreFolder(name: String = "main"): File = noBackupFilesDir.resolve("circlestore").resolve(name)

/** Knows whether the app is on screen. Make it in `Application.onCreate`, before any activity starts. */
class Screen(application: Application) {
    private val startedActivities = MutableStateFlow(0)

    init {
        application.registerActivityLifecycleCallbacks(Counter())
    }

    /** Keeps [device] on screen while any activity is, and off screen otherwise, until it is cancelled. */
    suspend fun follow(device: Device) =
        startedActivities.map { it > 0 }.distinctUntilChanged().collect(device::setOnScreen)

    private inner class Counter : Application.ActivityLifecycleCallbacks {
        /** An activity that stops only to be made again, as when the phone is turned, still counts. */
        private var restarting = 0

        override fun onActivityStarted(activity: Activity) {
            if (restarting > 0) restarting-- else startedActivities.update { it + 1 }
        }

        override fun onActivityStopped(activity: Activity) {
            if (activity.isChangingConfigurations) restarting++ else startedActivities.update { it - 1 }
        }

        override fun onActivityCreated(activity: Activity, state: Bundle?) {}

        override fun onActivityResumed(activity: Activity) {}

        override fun onActivityPaused(activity: Activity) {}

        override fun onActivitySaveInstanceState(activity: Activity, state: Bundle) {}

        override fun onActivityDestroyed(activity: Activity) {}
    }
}

/** Passes the diagnostic log among a device's events to Logcat, until the device is closed. */
suspend fun Flow<Event>.logToLogcat(tag: String = "Circlestore") =
    filterIsInstance<Event.Logged>().collect { event ->
        val priority =
            when (event.level) {
                LogLevel.WARN -> Log.WARN
                LogLevel.INFO -> Log.INFO
                LogLevel.DEBUG -> Log.DEBUG
                LogLevel.TRACE -> Log.VERBOSE
            }
        Log.println(priority, tag, event.line)
    }
