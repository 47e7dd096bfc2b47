// UNTESTED: Gradle has never run this. ./package prepares its inputs.

plugins {
    id("com.android.library") version "8.7.3"
    kotlin("android") version "2.1.21"
}

android {
    namespace = "circlestore"
    compileSdk = 35
    defaultConfig {
        // The first with java.time.
        minSdk = 26
        consumerProguardFiles("consumer-rules.pro")
    }
    compileOptions {
        sourceCompatibility = JavaVersion.VERSION_17
        targetCompatibility = JavaVersion.VERSION_17
    }
    sourceSets["main"].java.srcDirs("src/main/kotlin", "src/work/kotlin", "../src/main/kotlin", "build/kotlin-bindings")
    sourceSets["main"].jniLibs.srcDir("build/libraries")
}

kotlin { jvmToolchain(17) }

dependencies {
    api("androidx.work:work-runtime:2.10.0")
    api("org.jetbrains.kotlinx:kotlinx-coroutines-core:1.10.2")
    implementation("net.java.dev.jna:jna:5.17.0@aar")
}
