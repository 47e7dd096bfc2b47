# Autolinking adds this folder to the app's own CMake project, which has React Native's targets and codegen's.
cmake_minimum_required(VERSION 3.13)

set(native ${CMAKE_CURRENT_SOURCE_DIR}/..)
set(library ${native}/libraries/android/${ANDROID_ABI}/libcirclestore_c.so)
if(NOT EXISTS ${library})
  message(FATAL_ERROR "This copy of circlestore has no library for ${ANDROID_ABI}. "
                      "Install the archive that `sdk/react-native/package android` makes.")
endif()

# Gradle packs an imported library into the app.
add_library(circlestore_c SHARED IMPORTED GLOBAL)
set_target_properties(circlestore_c PROPERTIES IMPORTED_LOCATION ${library} IMPORTED_NO_SONAME TRUE)

add_library(circlestore_module STATIC ${native}/cpp/NativeCirclestore.cpp)
set_target_properties(circlestore_module PROPERTIES CXX_STANDARD 20 POSITION_INDEPENDENT_CODE ON)
target_compile_options(circlestore_module PRIVATE -fexceptions -frtti)
target_include_directories(circlestore_module PUBLIC ${native}/cpp)
# React Native adds to this list without PUBLIC or PRIVATE, and CMake refuses a mix of the two forms.
target_link_libraries(circlestore_module circlestore_c jsi reactnative react_codegen_CirclestoreSpec)
