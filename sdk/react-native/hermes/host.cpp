// `host BYTECODE FOLDER` runs a bundle in Hermes with the real TurboModule. It stands in for the rest of React Native:
// an event loop, and the global `host`, on which ../tests/app/react-native.js builds.

#include <hermes/hermes.h>

#include <chrono>
#include <condition_variable>
#include <cstdio>
#include <map>
#include <mutex>
#include <thread>

#include "NativeCirclestore.h"

using namespace facebook;
using Clock = std::chrono::steady_clock;
using Arguments = const jsi::Value *;

class EventLoop : public react::CallInvoker {
 public:
  void invokeAsync(react::CallFunc &&task) noexcept override {
    invokeAfter(0, std::move(task));
  }

  void invokeSync(react::CallFunc &&) override {
    throw std::logic_error("the module must not wait for JavaScript's thread");
  }

  void invokeAfter(double milliseconds, react::CallFunc task) {
    std::lock_guard held(mutex_);
    tasks_.emplace(Clock::now() + std::chrono::milliseconds(static_cast<long>(milliseconds)), std::move(task));
    posted_.notify_one();
  }

  react::CallFunc next() {
    std::unique_lock held(mutex_);
    posted_.wait(held, [this] { return !tasks_.empty(); });
    while (tasks_.begin()->first > Clock::now()) {
      posted_.wait_until(held, tasks_.begin()->first);
    }
    return std::move(tasks_.extract(tasks_.begin()).mapped());
  }

 private:
  std::mutex mutex_;
  std::condition_variable posted_;
  std::multimap<Clock::time_point, react::CallFunc> tasks_;
};

static std::optional<std::string> readLine(FILE *file) {
  std::string line;
  for (int next; (next = getc(file)) != '\n'; line += static_cast<char>(next)) {
    if (next == EOF) {
      return std::nullopt;
    }
  }
  return line;
}

static void writeLine(FILE *file, const std::string &line) {
  fprintf(file, "%s\n", line.c_str());
  fflush(file);
}

static jsi::Value orNull(jsi::Runtime &runtime, const std::optional<std::string> &text) {
  return text ? jsi::String::createFromUtf8(runtime, *text) : jsi::Value::null();
}

static jsi::Object makeHost(jsi::Runtime &runtime, const std::shared_ptr<EventLoop> &loop, const char *folder) {
  jsi::Object host(runtime);
  auto text = [&runtime](const jsi::Value &value) { return value.asString(runtime).utf8(runtime); };
  auto define = [&](const char *name, std::function<jsi::Value(Arguments)> body) {
    auto call = [body](jsi::Runtime &, const jsi::Value &, Arguments given, size_t) { return body(given); };
    auto key = jsi::PropNameID::forAscii(runtime, name);
    host.setProperty(runtime, key, jsi::Function::createFromHostFunction(runtime, key, 0, call));
  };

  auto turboModule = std::make_shared<react::NativeCirclestore>(loop);
  host.setProperty(runtime, "turboModule", jsi::Object::createFromHostObject(runtime, turboModule));
  host.setProperty(runtime, "folder", jsi::String::createFromUtf8(runtime, folder));
  define("now", [](Arguments) {
    return jsi::Value(std::chrono::duration<double, std::milli>(Clock::now().time_since_epoch()).count());
  });
  define("later", [&runtime, loop](Arguments given) {
    auto work = std::make_shared<jsi::Function>(given[0].asObject(runtime).asFunction(runtime));
    loop->invokeAfter(given[1].asNumber(), [work](jsi::Runtime &runtime) { work->call(runtime); });
    return jsi::Value();
  });
  define("say", [text](Arguments given) {
    writeLine(stdout, text(given[0]));
    return jsi::Value();
  });
  define("load", [&runtime, text](Arguments given) {
    std::unique_ptr<FILE, int (*)(FILE *)> file(fopen(text(given[0]).c_str(), "r"), fclose);
    return orNull(runtime, file ? readLine(file.get()) : std::nullopt);
  });
  define("save", [text](Arguments given) {
    std::unique_ptr<FILE, int (*)(FILE *)> file(fopen(text(given[0]).c_str(), "w"), fclose);
    writeLine(file.get(), text(given[1]));
    return jsi::Value();
  });
  define("exit", [](Arguments) -> jsi::Value { _Exit(0); });
  return host;
}

// Passes each line of the standard input to `host.onLine`, and then null.
static void readInput(std::shared_ptr<EventLoop> loop) {
  std::optional<std::string> line;
  do {
    line = readLine(stdin);
    loop->invokeAsync([line](jsi::Runtime &runtime) {
      auto host = runtime.global().getPropertyAsObject(runtime, "host");
      host.getPropertyAsFunction(runtime, "onLine").call(runtime, orNull(runtime, line));
    });
  } while (line);
}

int main(int, char **arguments) {
  auto runtime = facebook::hermes::makeHermesRuntime(::hermes::vm::RuntimeConfig::Builder().withMicrotaskQueue(true).build());
  auto loop = std::make_shared<EventLoop>();
  runtime->global().setProperty(*runtime, "host", makeHost(*runtime, loop, arguments[2]));
  std::string bytecode;
  FILE *file = fopen(arguments[1], "rb");
  for (int next; (next = getc(file)) != EOF;) {
    bytecode += static_cast<char>(next);
  }
  try {
    runtime->evaluateJavaScript(std::make_shared<jsi::StringBuffer>(bytecode), arguments[1]);
    std::thread(readInput, loop).detach();
    for (;;) {
      runtime->drainMicrotasks();
      loop->next()(*runtime);
    }
  } catch (const std::exception &error) {
    writeLine(stderr, error.what());
    _Exit(1);
  }
}
