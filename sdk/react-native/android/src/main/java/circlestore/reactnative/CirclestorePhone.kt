package circlestore.reactnative

import circlestore.android.Keystore
import com.facebook.react.bridge.Promise
import com.facebook.react.bridge.ReactApplicationContext
import java.io.File
import java.util.Base64

/** Android's side of `NativeCirclestorePhone.ts`. [Keystore] is the Kotlin SDK's. */
class CirclestorePhone(private val context: ReactApplicationContext) : NativeCirclestorePhoneSpec(context) {
    private val base64 = Base64.getEncoder()

    override fun home(promise: Promise) = promise.settle { context.noBackupFilesDir.resolve("circlestore").path }

    override fun findKey(folder: String, promise: Promise) =
        promise.settle { Keystore.find(File(folder))?.let(base64::encodeToString) }

    override fun makeKey(folder: String, promise: Promise) =
        promise.settle { base64.encodeToString(Keystore.make(File(folder))) }

    override fun excludeFromBackups(folder: String, create: Boolean, promise: Promise) = promise.resolve(null)

    override fun beginTask(promise: Promise) = promise.resolve(0)

    override fun endTask(task: Double) {}
}

private fun Promise.settle(work: () -> String?) {
    try {
        resolve(work())
    } catch (error: Keystore.FolderIsBackedUp) {
        reject("BadArgument", "${error.message}; give the device a name in place of a path, or give a key", error)
    } catch (error: Keystore.Failed) {
        reject("StorageFailed", error.message, error)
    }
}
