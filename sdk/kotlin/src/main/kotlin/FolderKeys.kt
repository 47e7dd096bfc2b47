package circlestore

import java.io.File
import java.util.ServiceLoader
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.withContext

/** A platform's keys, for the folders to which an app gives none. Android's library provides it as a service. */
interface FolderKeys {
    /** The key that [make] made for this folder, or null if it made none or the platform has lost it. */
    fun find(folder: File): ByteArray?

    /** A key for a folder that holds no device yet. It is durable when this returns. */
    fun make(folder: File): ByteArray
}

private val platformKeys: FolderKeys? by lazy {
    ServiceLoader.load(FolderKeys::class.java, FolderKeys::class.java.classLoader).firstOrNull()
}

/** Only a new device gets a new key, so a folder that was made in the clear still opens. */
internal suspend fun Options.withPlatformKey(folder: File, enrols: Boolean): Options {
    val keys = platformKeys
    if (key != null || keys == null) return this
    return withContext(Dispatchers.IO) {
        copy(key = keys.find(folder) ?: if (enrols && holdsNoDevice(folder)) keys.make(folder) else null)
    }
}

/** Any other failure is thrown, since a guess could leave a new device in the clear. */
private suspend fun holdsNoDevice(folder: File): Boolean =
    try {
        Core.open(folder.path, Options(online = false)).shutDown()
        false
    } catch (_: CirclestoreException.NotJoined) {
        false
    } catch (_: CirclestoreException.NoDevice) {
        true
    }
