// UNTESTED: this file has never been compiled, since that needs a Mac.

#import <ReactCommon/RCTTurboModule.h>

#import "NativeCirclestore.h"

using namespace facebook::react;

// Makes the C++ module. The package's codegenConfig names this class.
@interface CirclestoreProvider : NSObject <RCTModuleProvider>
@end

@implementation CirclestoreProvider

- (std::shared_ptr<TurboModule>)getTurboModule:(const ObjCTurboModule::InitParams &)params {
  return std::make_shared<NativeCirclestore>(params.jsInvoker);
}

@end
