package circlestore.android

import android.security.keystore.KeyGenParameterSpec
import java.io.InputStream
import java.io.OutputStream
import java.security.Key
import java.security.KeyStoreSpi
import java.security.Provider
import java.security.ProviderException
import java.security.SecureRandom
import java.security.Security
import java.security.cert.Certificate
import java.security.spec.AlgorithmParameterSpec
import javax.crypto.KeyGeneratorSpi
import javax.crypto.SecretKey
import javax.crypto.spec.SecretKeySpec

/** Robolectric has no Android Keystore. This installs itself under that name. */
class KeystoreInMemory : Provider("AndroidKeyStore", 1.0, "for tests") {
    val secrets: MutableMap<String, SecretKey> = mutableMapOf()
    var isFailing: Boolean = false

    init {
        offer("KeyStore", name, ::Store)
        offer("KeyGenerator", "AES", ::Generator)
        Security.removeProvider(name)
        Security.addProvider(this)
    }

    private fun offer(type: String, algorithm: String, make: () -> Any) =
        putService(
            object : Service(this, type, algorithm, type, null, null) {
                override fun newInstance(parameter: Any?): Any = make()
            }
        )

    private fun unused(): Nothing = throw UnsupportedOperationException()

    private inner class Generator : KeyGeneratorSpi() {
        private lateinit var alias: String

        override fun engineInit(parameters: AlgorithmParameterSpec, random: SecureRandom?) {
            alias = (parameters as KeyGenParameterSpec).keystoreAlias
        }

        override fun engineGenerateKey(): SecretKey {
            if (isFailing) throw ProviderException("the Keystore is busy")
            return SecretKeySpec(ByteArray(32).also(SecureRandom()::nextBytes), "AES").also { secrets[alias] = it }
        }

        override fun engineInit(random: SecureRandom?) = unused()
        override fun engineInit(size: Int, random: SecureRandom?) = unused()
    }

    private inner class Store : KeyStoreSpi() {
        override fun engineGetKey(alias: String, password: CharArray?): Key? = secrets[alias]
        override fun engineLoad(stream: InputStream?, password: CharArray?) {}

        override fun engineGetCertificateChain(alias: String) = unused()
        override fun engineGetCertificate(alias: String) = unused()
        override fun engineGetCreationDate(alias: String) = unused()
        override fun engineSetKeyEntry(alias: String, key: Key, password: CharArray, chain: Array<Certificate>) = unused()
        override fun engineSetKeyEntry(alias: String, key: ByteArray, chain: Array<Certificate>) = unused()
        override fun engineSetCertificateEntry(alias: String, certificate: Certificate) = unused()
        override fun engineDeleteEntry(alias: String) = unused()
        override fun engineAliases() = unused()
        override fun engineContainsAlias(alias: String) = unused()
        override fun engineSize() = unused()
        override fun engineIsKeyEntry(alias: String) = unused()
        override fun engineIsCertificateEntry(alias: String) = unused()
        override fun engineGetCertificateAlias(certificate: Certificate) = unused()
        override fun engineStore(stream: OutputStream, password: CharArray) = unused()
    }
}
