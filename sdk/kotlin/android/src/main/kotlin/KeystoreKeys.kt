package circlestore.android

import circlestore.CirclestoreException
import circlestore.FolderKeys
import java.io.File

/** Gives the SDK its keys from the [Keystore]. */
class KeystoreKeys : FolderKeys {
    override fun find(folder: File): ByteArray? = named { Keystore.find(folder) }

    override fun make(folder: File): ByteArray = named { Keystore.make(folder) }

    private inline fun <T> named(work: () -> T): T =
        try {
            work()
        } catch (error: Keystore.FolderIsBackedUp) {
            throw CirclestoreException.BadArgument("${error.message}; use context.circlestoreFolder(), or give a key")
        } catch (error: Keystore.Failed) {
            throw CirclestoreException.StorageFailed("${error.message}")
        }
}
