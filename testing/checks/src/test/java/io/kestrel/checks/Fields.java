package io.kestrel.checks;

import java.lang.reflect.Field;

/** Reaches a program's private fields, for faults that no interface can cause. */
final class Fields {
    private Fields() {}

    /** The path is field names with dots between them. */
    static Object get(Object root, String path) throws ReflectiveOperationException {
        Object found = root;
        for (String name : path.split("\\.", -1)) {
            found = field(found, name).get(found);
        }
        return found;
    }

    static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
