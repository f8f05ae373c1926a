/* A JVMTI agent that sleeps before JNI's GetIntField, as a thread does that the kernel preempts there. It changes no value.
   Usage: -agentpath:LIBRARY=N delays every Nth call of each thread. */
#include <jvmti.h>
#include <stdlib.h>
#include <unistd.h>

enum { DELAY_MICROS = 5000 };

static unsigned delay_interval;
static jint(JNICALL *read_field)(JNIEnv *, jobject, jfieldID);

static jint JNICALL read_field_after_delay(JNIEnv *jni, jobject object, jfieldID field) {
    static _Thread_local unsigned call_count;
    if (++call_count % delay_interval == 0) {
        usleep(DELAY_MICROS);
    }
    return read_field(jni, object, field);
}

static void JNICALL install_delay(jvmtiEnv *jvmti, JNIEnv *jni, jthread thread) {
    jniNativeInterface *functions;
    if ((*jvmti)->GetJNIFunctionTable(jvmti, &functions) != JVMTI_ERROR_NONE) {
        abort();
    }
    read_field = functions->GetIntField;
    functions->GetIntField = read_field_after_delay;
    if ((*jvmti)->SetJNIFunctionTable(jvmti, functions) != JVMTI_ERROR_NONE) {
        abort();
    }
}

JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *vm, char *options, void *reserved) {
    jvmtiEnv *jvmti;
    jvmtiEventCallbacks callbacks = {.VMInit = install_delay};
    delay_interval = atoi(options);
    return (*vm)->GetEnv(vm, (void **)&jvmti, JVMTI_VERSION_1_2)
        || (*jvmti)->SetEventCallbacks(jvmti, &callbacks, sizeof callbacks)
        || (*jvmti)->SetEventNotificationMode(jvmti, JVMTI_ENABLE, JVMTI_EVENT_VM_INIT, NULL);
}
