/** Tells autolinking where Android's half is. The podspec beside this file is for iOS. */

export const dependency = {
  platforms: {
    android: {
      sourceDir: "dist/native/android",
      cxxModuleCMakeListsPath: "CMakeLists.txt",
      cxxModuleCMakeListsModuleName: "circlestore_module",
      cxxModuleHeaderName: "NativeCirclestore",
    },
  },
};

export default { dependency };
