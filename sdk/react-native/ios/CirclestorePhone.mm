// UNTESTED: this file has never been compiled, since that needs a Mac.

#import <CirclestoreSpec/CirclestoreSpec.h>
#import <UIKit/UIKit.h>

#if __has_include(<RNCirclestore/RNCirclestore-Swift.h>)
#import <RNCirclestore/RNCirclestore-Swift.h>
#else
#import "RNCirclestore-Swift.h"
#endif

using namespace facebook::react;

static void settle(id value, NSError *error, RCTPromiseResolveBlock resolve, RCTPromiseRejectBlock reject) {
  if (error == nil) {
    resolve(value);
  } else {
    reject(@"StorageFailed", [NSString stringWithFormat:@"cannot protect the device's folder (%@)", error], error);
  }
}

// iOS's side of NativeCirclestorePhone.ts.
@interface CirclestorePhone : NSObject <NativeCirclestorePhoneSpec>
@end

@implementation CirclestorePhone

+ (NSString *)moduleName {
  return @"CirclestorePhone";
}

- (std::shared_ptr<TurboModule>)getTurboModule:(const ObjCTurboModule::InitParams &)params {
  return std::make_shared<NativeCirclestorePhoneSpecJSI>(params);
}

- (void)home:(RCTPromiseResolveBlock)resolve reject:(RCTPromiseRejectBlock)reject {
  NSString *support = NSSearchPathForDirectoriesInDomains(NSApplicationSupportDirectory, NSUserDomainMask, YES)[0];
  resolve([support stringByAppendingPathComponent:@"circlestore"]);
}

- (void)findKey:(NSString *)folder resolve:(RCTPromiseResolveBlock)resolve reject:(RCTPromiseRejectBlock)reject {
  NSError *error = nil;
  NSString *key = [CirclestoreFolders findKey:folder error:&error];
  settle(key.length > 0 ? key : nil, error, resolve, reject);
}

- (void)makeKey:(NSString *)folder resolve:(RCTPromiseResolveBlock)resolve reject:(RCTPromiseRejectBlock)reject {
  NSError *error = nil;
  NSString *key = [CirclestoreFolders makeKey:folder error:&error];
  settle(key, error, resolve, reject);
}

- (void)excludeFromBackups:(NSString *)folder
                    create:(BOOL)create
                   resolve:(RCTPromiseResolveBlock)resolve
                    reject:(RCTPromiseRejectBlock)reject {
  NSError *error = nil;
  [CirclestoreFolders exclude:folder create:create error:&error];
  settle(nil, error, resolve, reject);
}

- (void)beginTask:(RCTPromiseResolveBlock)resolve reject:(RCTPromiseRejectBlock)reject {
  UIApplication *app = UIApplication.sharedApplication;
  // iOS kills an app that does not end a task in time.
  __block UIBackgroundTaskIdentifier task = [app beginBackgroundTaskWithName:@"Circlestore"
                                                           expirationHandler:^{
                                                             [app endBackgroundTask:task];
                                                           }];
  resolve(@(task));
}

- (void)endTask:(double)task {
  [UIApplication.sharedApplication endBackgroundTask:static_cast<UIBackgroundTaskIdentifier>(task)];
}

@end
