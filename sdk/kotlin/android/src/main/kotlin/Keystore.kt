package circlestore.android

import android.security.keystore.KeyGenParameterSpec
import android.security.keystore.KeyProperties
import java.io.File
import java.io.IOException
import java.nio.channels.FileChannel
import java.nio.file.Files
import java.nio.file.StandardCopyOption.ATOMIC_MOVE
import java.nio.file.StandardOpenOption.CREATE
import java.nio.file.StandardOpenOption.WRITE
import java.security.GeneralSecurityException
import java.security.KeyStore
import java.security.ProviderException
import java.security.SecureRandom
import java.util.UUID
import javax.crypto.Cipher
import javax.crypto.KeyGenerator
import javax.crypto.spec.GCMParameterSpec

private const val KEYSTORE = "AndroidKeyStore"
private const val CIPHER = "AES/GCM/NoPadding"
private const val ALIAS_PREFIX = "circlestore-"

/** It holds the id of a Keystore key, a nonce, and the folder's key encrypted with those two. */
private const val KEY_FILE = "platform-key"
private const val ID_BYTES = 36
private const val NONCE_BYTES = 12
private const val KEY_BYTES = 32
private const val TAG_BYTES = 16

/**
 * The Android Keystore never gives out a key's bytes. So one of its keys encrypts each folder's, which stays in a file.
 * React Native's module compiles this file too, so it uses nothing else of the SDK.
 */
internal object Keystore {
    class FolderIsBackedUp(folder: File) : Exception("Android would back up $folder, but not its key")

    class Failed(cause: Exception) : Exception("cannot use the folder's key in the Keystore ($cause)", cause)

    fun find(folder: File): ByteArray? = named {
        val stored = folder.resolve(KEY_FILE).takeIf(File::exists)?.readBytes() ?: return null
        if (stored.size != ID_BYTES + NONCE_BYTES + KEY_BYTES + TAG_BYTES) throw IOException("$KEY_FILE is damaged")
        val alias = ALIAS_PREFIX + stored.decodeToString(0, ID_BYTES)
        val wrapper = KeyStore.getInstance(KEYSTORE).apply { load(null) }.getKey(alias, null) ?: return null
        val cipher = Cipher.getInstance(CIPHER)
        cipher.init(Cipher.DECRYPT_MODE, wrapper, GCMParameterSpec(8 * TAG_BYTES, stored, ID_BYTES, NONCE_BYTES))
        cipher.doFinal(stored, ID_BYTES + NONCE_BYTES, KEY_BYTES + TAG_BYTES)
    }

    @Synchronized
    fun make(folder: File): ByteArray = named {
        // Android cannot mark a folder. Its backups leave out only these, whatever the app's manifest says.
        if (folder.canonicalFile.toPath().none { it.toString() in setOf("no_backup", "cache") }) {
            throw FolderIsBackedUp(folder)
        }
        folder.mkdirs()
        // Two processes that enrol at once must end up with one key.
        FileChannel.open(folder.resolve("$KEY_FILE.lock").toPath(), CREATE, WRITE).use { lock ->
            lock.lock()
            find(folder) ?: ByteArray(KEY_BYTES).also(SecureRandom()::nextBytes).also { store(folder, wrap(it)) }
        }
    }

    private fun wrap(key: ByteArray): ByteArray {
        val id = UUID.randomUUID().toString()
        val purposes = KeyProperties.PURPOSE_ENCRYPT or KeyProperties.PURPOSE_DECRYPT
        val generator = KeyGenerator.getInstance(KeyProperties.KEY_ALGORITHM_AES, KEYSTORE)
        generator.init(
            KeyGenParameterSpec.Builder(ALIAS_PREFIX + id, purposes)
                .setKeySize(8 * KEY_BYTES)
                .setBlockModes(KeyProperties.BLOCK_MODE_GCM)
                .setEncryptionPaddings(KeyProperties.ENCRYPTION_PADDING_NONE)
                .build()
        )
        val cipher = Cipher.getInstance(CIPHER).apply { init(Cipher.ENCRYPT_MODE, generator.generateKey()) }
        return id.encodeToByteArray() + cipher.iv + cipher.doFinal(key)
    }

    private fun store(folder: File, wrapped: ByteArray) {
        val staged = folder.resolve("$KEY_FILE.new")
        staged.outputStream().use {
            it.write(wrapped)
            it.fd.sync()
        }
        Files.move(staged.toPath(), folder.resolve(KEY_FILE).toPath(), ATOMIC_MOVE)
        FileChannel.open(folder.toPath()).use { it.force(true) }
    }

    private inline fun <T> named(work: () -> T): T =
        try {
            work()
        } catch (error: Exception) {
            if (error !is IOException && error !is GeneralSecurityException && error !is ProviderException) throw error
            throw Failed(error)
        }
}
