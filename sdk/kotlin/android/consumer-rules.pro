# JNA finds classes and fields by name, and an error's name is that of its class.
-keep class com.sun.jna.** { *; }
-keep class circlestore.** { *; }
-dontwarn java.awt.**
